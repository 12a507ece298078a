# A damaged plan file prevents the shutdown

- **Found by:** a model testing the agent.
- **Symptom:** Exit status 2, and no signal.
- **Cause:** The command required every file of the agent.
- **Fix:** It continues with the saved settings, and the identity in the new `instances/machine`.
- **Test:** `TestStopAllFollowsSavedSettingsWithoutPlan`; script `agent/20`.
