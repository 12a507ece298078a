# A rollback to a version from before the upgrade dropped the probe's port

- **Found by:** a model testing the operator's tools.
- **Symptom:** A portless primary that had been down in standby was not held, and the next recovery started it.
- **Cause:** Only the compiler derived `HasExecProbe`, `ProbePort` and `MayIgnorePreemption`, and a rollback copied them from a plan of `fef1084`.
- **Fix:** The leader derives them from the launch fields at each rollback and apply, which also covers an earlier `lumen`.
- **Test:** `TestPlanOfAnEarlierReleaseGetsItsLaunchFields`; script repair/35.
