# A lowered `min_ready` counted from time 0

- **Found by:** a model testing the report and the dashboard.
- **Symptom:** A serving time before the action, and no wait for the operator.
- **Cause:** The report lowered the value in the manifest.
- **Fix:** The measures, the table of services and the critical path follow the value over time.
- **Test:** `TestLoweredMinReadyCountsFromItsAction`.
