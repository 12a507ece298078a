# A rolling restart of the ledger suspended every machine

- **Found by:** a model checking a record of lookups under faults.
- **Symptom:** After a failover of under 1 s all machines were suspended, and lookups got 503.
- **Cause:** The replay of an entry that was over 8 s old looked like a stuck commit, which forced a cold start.
- **Fix:** That rule is removed. [A new leader proves nothing](record-16-dead-machine-across-failover.md) about a machine that it has not heard, so a stuck commit no longer keeps a dead one listed.
- **Why the simulation missed it:** A simulated node restores no saved ledger time, and needless suspensions are checked only for chosen faults.
- **Test:** `TestReplayOfOldEntriesCausesNoColdStart`, `TestFailoverAfterAStuckBatchProvesNoViewWithADeadMachine`; script `record/09`.
