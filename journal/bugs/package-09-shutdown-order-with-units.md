# A shutdown ignores edges to and from gated units

- **Found by:** a model testing the package under systemd.
- **Symptom:** A database exited before its dependent.
- **Cause:** Instances with another supervisor were left out of the order.
- **Fix:** Gated units wait for [a barrier](package-70-shutdown-discards-unit-order.md) that `lumen shutdown` releases in order, and it waits for those with a local dependency.
- **Test:** `TestStopAllFollowsSavedSettingsWithoutPlan`; script `package/09`.
