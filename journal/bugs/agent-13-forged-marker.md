# An unprivileged instance makes the agent kill another

- **Found by:** a model testing the agent.
- **Symptom:** A copied marker forged `STOPPING=1` and `READY=1`, and a raised one displaced the real grant.
- **Cause:** Markers, which any user can set, were trusted.
- **Fix:** The holder checks the sender's user, ancestry or token. A marker of an unexpected user displaces no other evidence. Grants and holders of earlier builds do not check senders.
- **Test:** `TestForgedMarkerDisplacesNoGrant`, `TestHolderAcceptsMessagesOnlyFromProcessesOfTheGrant`; script `agent/13`.
