# An agent's stop at the end of an execve used an attempt

- **Found by:** a model testing the agent.
- **Symptom:** A daemon that had never run used up its `max_attempts: 1`.
- **Cause:** The agent killed the launch, and saved it as complete.
- **Fix:** The saved launch stays pending.
- **Since:** [A launch ends at the call of `execve`](../last-check.md), which replaced this fix.
- **Test:** Script agent/121.
