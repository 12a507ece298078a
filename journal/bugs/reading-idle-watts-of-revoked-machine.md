# A live machine's `idle_watts` ended with its revocation

- **Found by:** a model testing plan changes.
- **Symptom:** After the removal of a machine without grants, a start exceeded the budget.
- **Cause:** The revocation set them to 0, although the machine was sending heartbeats.
- **Rejected:** Charging a revoked machine until `lumen stay-off` was tried and undone. It cannot be heard, so nothing shows when it is off. Each removal of a live machine, also by the sync, then kept watts and a plan row until an operator acted, and enough of them would stall an unattended recovery.
- **Rejected too:** Freeing them after a silence of `replace_after` (`b3420c1c`). A machine that is cut off, or whose agent was stopped, still draws them, so P2 needed an exception.
- **Fix:** One rule for declared and removed machines: only `stay-off` frees `idle_watts`. The machine is not revoked before that, unless a declared one takes its address, so its return charges them again. A sync [frees those of silent ones](connectors-114-idle-watts-of-deleted-nodes.md), which avoids the stall above.
- **Cost:** Its certificate stays valid until then. Without a sync, `lumen doctor` fails after each such removal.
- **Test:** `TestRemovedMachineKeepsItsIdleWattsWhileItIsOn`, `TestLostRemovedMachineKeepsItsIdleWatts`, `TestReplacedLiveMachinesLeaveNoWattsOrRows`; plans/18.
