# A live machine's `idle_watts` ended with its revocation

- **Found by:** a model testing plan changes.
- **Symptom:** After the removal of a machine without grants, a start exceeded the budget.
- **Cause:** The revocation set them to 0, although the machine was sending heartbeats.
- **Fix:** None; the bug is open. Charging such a machine until `lumen stay-off` was tried and undone. A revoked machine cannot be heard, so nothing shows when it is off. Each removal of a live machine, also by the sync, then kept watts and a plan row until an operator acted, and enough of them would stall an unattended recovery. The budget rule of the manifest counts only declared machines, and `apply` names those to power off.
- **Test:** `TestKnownRevokedMachineLosesItsIdleWattsWhileItIsOn`, which is expected to fail, and `TestReplacedLiveMachinesLeaveNoWattsOrRows`.
