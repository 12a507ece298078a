# An apply changed the time of a finished recovery

- **Found by:** a model testing the operator's tools.
- **Symptom:** After an apply that added a service, `lumen report` and `lumen status` gave 27 s for a recovery of 2.6 s.
- **Cause:** Both measured the recovery against the instances of the last plan.
- **Fix:** The report uses the first plan under which the recovery ended, unless the last one leaves fewer services unserved. That costs one more analysis of the recording for each plan that it tries. Each milestone of the status stores its plan's instance count, in a new optional field of `timeline.gob.gz`.
- **Test:** `TestPlanChangeAfterTheEndOfARecoveryKeepsItsMeasures`, `TestPlanChangeKeepsTheServingTimeOfTheStatus`; script reports/36.
