# An exec probe whose execve blocked failed only after 10 s

- **Found by:** a model testing the agent.
- **Symptom:** The instance was listed for 34 s, where the bound is 11 s.
- **Cause:** The whole launch had an allowance that was meant for the wait for a CPU.
- **Fix:** The time for which the child is not runnable counts toward `timeout`.
- **Test:** `TestBlockedProbeLaunchFailsAtItsTimeout`; script `agent/18`.
