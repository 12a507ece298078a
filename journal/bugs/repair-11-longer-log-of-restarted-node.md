# `recover` missed the longer log of a restarted node

- **Found by:** a model testing ledger repair and certificates.
- **Symptom:** An acknowledged budget was lost although a node that held it answered.
- **Cause:** It compared the commit index, which falls behind in a crash.
- **Fix:** Nodes report `last_index`, and `recover` compares that. A node of an earlier build does not report it.
- **Test:** `TestUncommittedEntryOfRunningNodeRefusesRecovery`; repair/11.
