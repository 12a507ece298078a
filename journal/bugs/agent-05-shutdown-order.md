# A shutdown ignores the edges of replacements and preparations

- **Found by:** a model testing the agent.
- **Symptom:** A dependency got SIGTERM together with its dependent.
- **Cause:** The order came from specs that lack these IDs.
- **Fix:** Each grant saves the names of its dependencies. They add to the active plan's edges unless they close a cycle.
- **Test:** `TestStopAllFollowsSavedSettingsWithoutPlan`; script `agent/05`.
