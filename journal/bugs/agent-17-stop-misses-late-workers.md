# A stop ends a busy PostgreSQL with SIGKILL

- **Found by:** a model testing the agent.
- **Symptom:** The postmaster waited until SIGKILL for backends that never got SIGTERM.
- **Cause:** Processes were listed once, before the signals.
- **Fix:** Children are listed directly before each signal. In the [second half](agent-70-stop-interrupts-final-save.md) of `stop_timeout`, new forks that have not executed and handle SIGTERM get it too. A cleanup worker of that kind is also signaled. A late child that executes another program is signaled only after the earlier processes have exited.
- **Test:** `TestStopReachesWorkerThatIsForkedAfterTheSignal`; script `agent/17`.
