# Stopping a service that could not start took power from a healthy one

- **Found by:** a model testing the fixes of the scheduler.
- **Symptom:** The healthy service stayed down after a crash. The fix of scheduler/81 had caused this.
- **Cause:** A stopped instance entered the sequence without a test of its surge.
- **Fix:** It enters only if it could start at its rank.
- **Test:** `TestStoppedInstanceThatCannotFitKeepsNoRunWatts`; script scheduler/85.
