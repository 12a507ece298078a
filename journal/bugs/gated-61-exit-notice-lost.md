# The notice of an exit was lost

- **Found by:** a model testing gated services and the handover.
- **Symptom:** An exited instance stayed listed, and its dependent started.
- **Cause:** `lumen wait --exited` only wrote to the socket of an agent that could be absent, or die before it read it.
- **Fix:** A notice is first stored in the wait directory, and the agent deletes it after it has taken it.
- **Test:** `TestNoticeOutlastsAnAgentThatHasNotReadIt`; script `gated/61`.
