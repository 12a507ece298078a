# A stop gave an instance's run_watts away

- **Found by:** a model testing the fixes of the scheduler.
- **Symptom:** In a shortage, `lumen start` could not start what `lumen stop` had just stopped. The fix of scheduler/06 had caused this.
- **Cause:** The sequence omitted every stopped instance.
- **Fix:** One that has not failed stays in the sequence, without its surge.
- **Test:** `TestStoppedInstanceKeepsItsRunWatts`; script scheduler/81.
