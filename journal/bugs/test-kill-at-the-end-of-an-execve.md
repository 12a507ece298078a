# A launch that Lumen itself had killed counted as a failed attempt

- **Found by:** `TestB1DependencyRestartsAlthoughItsDependentsHoldItsPower`, on a saturated host with paused agents: 3 of 288 runs.
- **Symptom:** A daemon exited before it had run, and used up its `max_attempts: 1`.
- **Cause:** The agent, the watchdog and the state holder kill a child whose permit ends during its `execve`. Past its point of no return, the call completes all the same, and the child dies after it. The agent took that for a launch and an exit.
- **Fix:** The grant is returned if the agent has sent that signal, or if a permit has expired and SIGKILL is pending at the end of the launch. Any processes of the grant are ended first.
- **Since:** [A launch ends at the call of `execve`](../last-check.md), which replaced this fix.
- **Test:** Script agent/111.
