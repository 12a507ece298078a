# A prepared scheduler kept the power of a removed instance that had exited

- **Found by:** the protocol simulation, seed 2,541,230.
- **Symptom:** After a plan change under a tight budget, an instance that fitted stayed outside the admitted set.
- **Cause:** The scheduler of a new plan is built from a copy of the ledger. When it caught up, it skipped the removed instances, so it kept the draw of one that had exited since the copy.
- **Fix:** It sums the draws of earlier plans again if it has missed a change of a record that can have one. That also counts a grant that was opened since the copy.
- **Cost:** One visit of every instance at such an activation.
- **`b72c9077`:** The test passes there.
- **Test:** `TestPreparedSchedulerFreesThePowerOfARemovedInstanceWhoseExitItMissed`.
