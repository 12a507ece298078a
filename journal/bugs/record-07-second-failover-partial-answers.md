# A second failover forgot the machines that the first had suspended

- **Found by:** a model checking a record of lookups under faults.
- **Symptom:** Answers listed 3 of 6 healthy instances.
- **Cause:** Each term awaited only the machines that its own first entry suspended.
- **Fix:** Every node keeps the awaited machines, and a successor continues the wait unless it has made no progress for 20 s. A cold start always continues it.
- **Cost:** If one of those machines is dead, the successor proves nothing for 4 s.
- **Why the simulation missed it:** As in [the case of slow syncs](record-14-partial-answers-with-slow-syncs.md).
- **Test:** `TestNextLeaderContinuesTheWaitOfAColdStart`; script `record/07`.
