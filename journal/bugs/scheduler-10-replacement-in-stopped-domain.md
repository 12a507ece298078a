# A replacement started in a stopped domain

- **Found by:** a model testing the scheduler.
- **Symptom:** The service moved to the domain's next spare machine.
- **Cause:** Only instances stored a stop.
- **Fix:** Machines store it too, in 8 bytes each.
- **Test:** `TestStopOfMachineIsIndependentOfItsInstances`; scripts scheduler/10.
