# A machine that sent heartbeats was suspended, and could be fenced

- **Found by:** a model checking a record of lookups under faults.
- **Symptom:** A machine without deltas missed two plan changes and reported an exit. It left all answers, and `lumen fence` accepted it.
- **Cause:** The leader dropped each new report under an outdated plan together with its heartbeat. The fence took "suspended" for "silent".
- **Fix:** Only a report with a caller or a successful observation needs the present IDs. Even that counts as a heartbeat, unless it also ends a ready record. The leader refuses `fence` and `stay-off` within `--machine-timeout` of any heartbeat.
- **Why the simulation missed it:** Needless suspensions are checked only for chosen faults, and simulated fences bypass the operator API.
- **Test:** `TestMachineWithAnOutdatedPlanIsSuspendedOnlyForAWithdrawalThatCannotBeApplied`, `TestFenceOfASuspendedMachineThatSendsHeartbeatsIsRefused`; script `record/15`.
