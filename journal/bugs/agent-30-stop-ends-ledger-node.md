# A stop ends a ledger node

- **Found by:** a model testing the agent.
- **Symptom:** A node that was started under an instance ended with it.
- **Cause:** It inherited the instance's marker.
- **Fix:** Nodes, agents and `lumen shutdown` drop the marker and leave the instance's session.
- **Test:** `TestStopSparesProcessThatHasLeftTheInstance`; script `agent/30`.
