# A shutdown waits forever for an external replacement

- **Found by:** a model testing the agent.
- **Symptom:** `lumen shutdown` did not return.
- **Cause:** A missing spec had the type `daemon`.
- **Fix:** The type comes from the grant's saved settings.
- **Test:** `TestStopAllFollowsSavedSettingsWithoutPlan`; script `agent/06`.
