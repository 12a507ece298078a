# In a large region the fallback to the ledger nodes came too late

- **Found by:** a model checking a record of lookups under faults.
- **Symptom:** With 40,000 declared machines, the failure of the last candidate suspended its group.
- **Cause:** The delay of 20 s before a dial of the nodes also applied long after the boot.
- **Fix:** It ends once the agent has heard a leader.
- **Cost:** A host so overloaded that no relay replies for 2 s adds handshakes with the nodes.
- **Why the simulation missed it:** The simulated faults of a path left one candidate alive.
- **Test:** `TestFallbackIsNotPostponedAfterTheBoot`; script `record/17`.
