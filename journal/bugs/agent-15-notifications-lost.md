# Notify messages were lost with the state holder

- **Found by:** a model testing the agent.
- **Symptom:** After the loss of the holder and an agent restart, in either order, `READY=1`, an extended timeout or a success was forgotten.
- **Cause:** Only the holder's memory kept them.
- **Fix:** The agent saves them in the record, and the holder in a file of its own.
- **Test:** `TestNotificationsOutliveTheHolderAndThenTheAgent`, `TestReadyMessageOutlivesTheAgentAndThenTheHolder`; script `agent/15`, and `2.7-ready` of `agent/90`.
