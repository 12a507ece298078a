# A live machine's `idle_watts` ended with its revocation

- **Found by:** a model testing plan changes.
- **Symptom:** After the removal of a machine without grants, a start exceeded the budget.
- **Cause:** The revocation set them to 0, although the machine was sending heartbeats.
- **Rejected:** Charging a revoked machine until `lumen stay-off` was tried and undone. It cannot be heard, so nothing shows when it is off. Each removal of a live machine, also by the sync, then kept watts and a plan row until an operator acted, and enough of them would stall an unattended recovery.
- **Fix:** A machine with `idle_watts` is not revoked while it is heard, unless a declared machine takes its address. The next change after its silence revokes it. Without one, the leader frees its watts after `replace_after`, and its return charges them again.
- **Cost:** Its certificate stays valid while it is on. A host whose agent has stopped counts as off.
- **Test:** `TestRemovedMachineKeepsItsIdleWattsWhileItIsOn`, `TestLostRemovedMachineFreesItsIdleWatts`, `TestReplacedLiveMachinesLeaveNoWattsOrRows`; plans/18.
