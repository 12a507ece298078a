# A stopped instance that had not run since the outage kept priority 0 from starting

- **Found by:** a model that read the admitted set, with `b72c9077` as the control.
- **Symptom:** After a power cut, an operator stopped a batch service that had yet to start, and lowered the budget. The batch service kept its `run_watts`, and priority 0 was left out.
- **Cause:** The set took any earlier grant as evidence that the instance had power. A generation outlasts boots, so that held for every instance of a ledger that was not new.
- **Fix:** The ledger stores which grants precede the present boot (`HasGrantInBoot`). A comparison of generations cannot tell, because one generation spans boots.
- **Test:** `TestStopKeepsNoPowerForAGrantOfAnEarlierBoot`, `TestGrantInBootEndsWithTheBoot`; script scheduler/117.
