# An agent restart reset two timers

- **Found by:** a model testing the agent.
- **Symptom:** Remaining processes got a second `stop_timeout`, and an early exit did not count as a failure.
- **Cause:** Neither time was saved.
- **Fix:** The record holds both.
- **Test:** `TestRestartKeepsFirstReadinessAndStopTimeoutOfSurvivors`, `TestExitSoonAfterReadinessIsEarlyAlsoAfterAnAgentRestart`; script `agent/29`.
