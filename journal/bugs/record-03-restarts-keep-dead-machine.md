# Failovers with restarting nodes kept a dead machine listed without bound

- **Found by:** a model checking a record of lookups under faults.
- **Symptom:** A dead machine stayed in answers for all of the 40 s in which the nodes restarted in turn.
- **Cause:** The time since which a machine was unheard existed only in memory, and a replay set it to the start of the process.
- **Fix:** That time follows from the ledger times of the terms. Independently, [a new leader proves nothing](record-16-dead-machine-across-failover.md) about a machine that it has not heard.
- **Cost:** See that entry.
- **Why the simulation missed it:** Each term renewed the bound of the checker, and the renewals could form a chain.
- **Test:** `TestReplayOfShortTermsDoesNotRestartTheTimeout`; script `record/03`.
