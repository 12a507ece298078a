# After recover had lost plan versions, an instance got another's data directory

- **Found by:** a model testing the operator's tools.
- **Symptom:** The new history saw a port change where the lost one had an addition and a removal.
- **Cause:** An agent compared only the service, machine and port of its rows.
- **Fix:** Across a recovery, it also refuses a plan that gives a declared instance another directory, and logs both ports.
- **Cost:** That machine does not join until the operator has resolved it.
- **Test:** `TestRecoveredPlanWithAnotherDirectoryIsRefused`; script `repair/93`.
