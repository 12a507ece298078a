# An agent crash during a launch stalled the instance

- **Found by:** a model testing the agent.
- **Symptom:** An `external` instance stayed starting, and a daemon used up `max_attempts`, although no command had run.
- **Cause:** The next agent took the exit of a child without a permit for a failed command.
- **Fix:** The record says that the launch is pending, and the wrapper saves that its command has never run. The next agent returns the grant.
- **Test:** `TestGrantIsReturnedIfTheAgentIsKilledBeforeItsCommandRuns`; scripts `agent/14` and `agent/22`.
