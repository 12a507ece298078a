# An upgrade left the former sync and state holder running

- **Found by:** a model testing the clients and connectors; the holder by reading, during the fix.
- **Symptom:** The sync of `fef1084` was `current`, undid the upgrade's `lumen apply`, and kept its bugs: the first pod of a rollout took the healthy ones out of discovery. Each state holder kept the former build until the next boot.
- **Cause:** The upgrade steps restarted only the ledger nodes and the agents.
- **Fix:** They also restart the sync and end the holder. A waiting gate or caller needs no step, since its markers and its release message are unchanged.
- **Test:** Scripts connectors/101 and agent/110, which follow the changelog's steps.
