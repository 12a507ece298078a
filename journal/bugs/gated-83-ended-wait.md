# A killed lumen wait let the unit's own ExecStartPre= run

- **Found by:** a model testing the fixes of the agent and the gates.
- **Symptom:** After SIGKILL or SIGTERM to the waiting process, a migration ran without a grant. The fix of package/03 had caused this.
- **Cause:** The drop-in ignores a failure of its condition, and its next wait follows the unit's own `ExecStartPre=`.
- **Fix:** A second condition [restarts the unit](reading-wait-killed-twice.md). Not ignoring the failure would skip the unit for good while its `User=` does not exist.
- **Test:** Script gated/83.
