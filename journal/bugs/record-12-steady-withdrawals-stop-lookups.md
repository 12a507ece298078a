# With slow syncs, steady exits on one machine stopped all lookups

- **Found by:** a model checking a record of lookups under faults.
- **Symptom:** With syncs of 2.5 s, lookups of an unrelated service failed for 27 s of 40.
- **Cause:** All pending withdrawals of a machine shared the proof limit of the oldest, which a report during each commit kept for ever. A request for `unready_timeout` counted as one.
- **Fix:** The batch in flight and the queued report each have a limit, which ends when they are applied. That request does not count.
- **Why the simulation missed it:** The simulation does not require answers while a fault lasts.
- **Test:** `TestSteadyWithdrawalsLimitProofsOnlyUntilEachIsApplied`; script `record/12`.
