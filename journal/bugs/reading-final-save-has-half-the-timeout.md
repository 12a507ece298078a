# A final save in a forked child had half of stop_timeout

- **Found by:** a model reading the code.
- **Symptom:** The child got SIGTERM after half of `stop_timeout`, or at once if the agent restarted during the stop.
- **Cause:** It cannot be told from a worker that missed the signal, and both shared one timeout. A new agent signaled every process again.
- **Fix:** Such processes are signaled only when `stop_timeout` ends, also by a new agent. SIGKILL is then postponed once, by half of it.
- **Cost:** A server that waits for a missed worker, such as a busy PostgreSQL, takes the whole `stop_timeout` to stop, and at most 1.5 times that.
- **Not fixed:** That SIGKILL is later than CT5 and IN7 say. The two kinds of child can make the same system calls until they are signaled. One needs SIGTERM well before SIGKILL, and the other none before `stop_timeout`, so a SIGKILL at `stop_timeout` costs one of them its data. `TestKnownLateWorkerPostponesSIGKILL` shows the delay.
- **Test:** `TestForkedChildHasTheWholeStopTimeout`; scripts `agent/17` and `agent/70`.
