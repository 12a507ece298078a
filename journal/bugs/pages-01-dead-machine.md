# The report said "Not serving" of a region that served

- **Found by:** a model testing the report and the dashboard.
- **Symptom:** After the loss of one machine during a recovery.
- **Cause:** Its instances stayed startable.
- **Fix:** They stop counting once the machine has been silent for the last 2 minutes of the record.
- **Test:** `TestDeadMachineDoesNotKeepTheRegionFromServing`.
