# After a failover with slow syncs, answers omitted healthy machines

- **Found by:** a model checking a record of lookups under faults.
- **Symptom:** With syncs of 3 s, answers listed 8 of 12 machines for about 3 s.
- **Cause:** The wait after a cold start ended after 4 s, even if confirmations were queued or in flight.
- **Fix:** It continues for each machine that was heard in those 4 s, until its report and confirmation are applied.
- **Cost:** Lookups wait for those commits instead of getting a partial answer.
- **Why the simulation missed it:** No rule of the checker forbids an answer that omits a suspended machine.
- **Test:** `TestColdLeaderWaitsForTheCommitsOfMachinesThatItHasHeard`; script `record/14`.
