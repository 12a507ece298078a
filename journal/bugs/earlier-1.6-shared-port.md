# A shared port made an instance ready

- **Found by:** a model checking the promises from outside.
- **Symptom:** An instance that never listened was listed through the listener of a neighbor with an `exec` probe.
- **Cause:** A port that two instances declare had no guard.
- **Fix:** After a successful probe through such a port, the agent checks whose processes hold the listener. That reads the host's socket table at each such probe. The listener of a process without a marker remains unattributed, except that an `external` instance's passes no daemon's probe.
- **Test:** `TestListenerOfAnotherInstancePassesNoProbe`; `1.6` of script `agent/90`.
