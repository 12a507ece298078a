# Connections of agents stopped all ledger nodes

- **Found by:** a model testing the full-size drill.
- **Symptom:** With a limit of 20,000 descriptors, each node exited at its next snapshot with "too many open files".
- **Cause:** Only the rate of connections was limited, and the number of streams. Idle connections were not.
- **Fix:** A node keeps the last quarter of its descriptors from all agents but the relay candidates.
- **Test:** `TestOnlyPriorityAddressesGetTheLastDescriptors`.
