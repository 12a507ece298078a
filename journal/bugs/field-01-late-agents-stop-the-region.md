# A few late agents stopped all grants and lookups

- **Found by:** a recovery of 40,000 real agents, in which 39% of the lookups found a fresh view.
- **Symptom:** While 2% of the agents were late and one at a time hung, the recovery stood still. Machines that died one after another kept all lookups waiting (`record/92`). An agent that restarted meanwhile skipped the check of its instances (`agent/100`).
- **Cause:** The leader postponed suspensions while heartbeats were late, and chose no wave and proved no view until the overdue machine was suspended.
- **Fix:** [A suspension is one bit](../confirmed-machines.md), and [is never postponed for late heartbeats](../late-agents.md).
- **Cost:** An agent without CPU time for 4 s is suspended, also in a region-wide overload.
- **Test:** `TestLateHeartbeatsPostponeNoSuspensionAndLimitNoProof`; scripts `field/01` and `field/31`, and `record/93` for the upgrade.
