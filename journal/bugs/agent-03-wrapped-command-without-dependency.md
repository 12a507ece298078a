# A wrapped command ran without its dependency

- **Found by:** a model testing the agent.
- **Symptom:** After a slow `execve`, a `oneshot`, `external` or `prepare` command ran although its dependency had gone.
- **Cause:** The permit covered only the wrapper's own `execve`.
- **Fix:** The wrapper requests permits on the launch's control socket, and kills its child when one is refused or expires. Such a launch now also waits for the wrapper to start.
- **Since:** [A launch ends at the call of `execve`](../last-check.md), which replaced this fix.
- **Test:** `TestExpiredPermitRunsNothing`; script `agent/03`.
