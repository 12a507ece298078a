# A shutdown discarded systemd's order of gated units

- **Found by:** a model testing the fixes for shutdowns and gates.
- **Symptom:** A database unit exited while a unit with `After=` on it was saving, and a file system was unmounted under a stopping unit.
- **Cause:** The fix of `package/09` stopped gated units with `--job-mode=ignore-dependencies`, which removes a job's order in both directions.
- **Fix:** Each gated unit waits for its own empty `lumen-stop-barrier@.target`. `lumen shutdown` stops only that out of order, and then waits for the unit's ordinary stop job. After `stop_timeout` it continues with its own instances, while systemd keeps waiting. A unit that has run since before the upgrade has no barrier until its next start.
- **Test:** `TestShutdownReleasesBarriersInOrderAndNeverReordersUnit`; scripts `package/70`, `package/72` and `package/09`.
