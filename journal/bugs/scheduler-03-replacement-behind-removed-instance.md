# A replacement waited behind a removed instance on its port

- **Found by:** a model testing the scheduler.
- **Symptom:** It was placed beside the running instance, and never granted.
- **Cause:** The placement ignored removed instances, and the grant did not.
- **Fix:** From entry version 3, their ports count as taken, also for `lumen move`. An idle replacement that is already there is retired.
- **Test:** `TestReplacementAvoidsThePortOfARemovedInstance`; script scheduler/03.
