# A caller waited on an added instance beside a free declared one

- **Found by:** the protocol simulation, seeds 30,450,060 and 30,791,135.
- **Symptom:** Under a tight budget, a caller of a gated service never started, although a declared instance on its machine was free and fitted.
- **Cause:** The agent preferred an instance that had never had a caller, and never changed a binding. A declared instance keeps its power without a caller, so the start order postponed the added one for ever.
  The ledger's reason, `generation`, was a wrong lead: the scheduler raises the generation only for an admitted instance.
- **Fix:** The agent prefers a declared instance, and moves a caller there from an added one that has no grant. Retiring the added instance in the scheduler was rejected, because only the agent knows which ports a bound caller accepts.
- **Cost:** Like a new caller, one that moves can get an instance that is stopped or has no attempts left.
- **`b72c9077`:** It binds in the same way. Its scheduler started the added instance in 15 small regions, so no stall is shown there.
- **Test:** `TestCallerPrefersAFreeDeclaredInstanceToAnAddedOne`.
