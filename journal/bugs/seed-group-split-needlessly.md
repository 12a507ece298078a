# A `start_together: all` group started as a quorum although an order held it whole

- **Found by:** a sweep of `TestLivenessWithNeededMembers`, in region 748102198.
- **Symptom:** Two of three members started, and waited permanently for the third, which no longer fitted.
- **Cause:** The search for a sequence ended at the first order that left nothing out, even if that order split a group.
- **Fix:** For a cold start, the search then goes on, and prefers fewer split groups among the orders that leave nothing out.
- **Cost:** Where the budgets hold every instance but never a whole group, a new leader, plan or budget compares up to 8 orders instead of 1.
- **Test:** `TestSequenceKeepsAGroupWholeIfSomeOrderDoes`, `TestRegionsOfFormerStalls`.
