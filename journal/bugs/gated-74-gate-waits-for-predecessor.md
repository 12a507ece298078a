# A gate never opened after a reboot in standby

- **Found by:** a model testing the fixes for shutdowns and gates.
- **Symptom:** No workload started on a machine to which the normal scheduler had moved an instance from a dead one.
- **Cause:** The fix of `gated/23` waited for a predecessor whose grant could not close.
- **Fix:** In standby, only a machine that Lumen still owns waits for a predecessor. After a reboot it is the normal scheduler that must not start an instance twice.
- **Test:** `TestGateAfterRebootInStandbyIgnoresPredecessor`; script `gated/74`.
