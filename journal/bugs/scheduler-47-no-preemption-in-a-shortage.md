# A dependency was left out for the power of its blocked dependent

- **Found by:** a model testing the fixes of the scheduler.
- **Symptom:** After `lumen budget set`, a dependency that exited stayed down while its dependent kept starting. The fix of scheduler/08 had caused this.
- **Cause:** In a shortage the sequence is planned from what runs, which included blocked starts, and nothing is preempted for an instance that is left out. The liveness search never lowered a budget.
- **Fix:** A blocked start that can be preempted does not count as running.
- **Test:** `TestBlockedStartIsPreemptedInAShortage`, `TestLivenessWithLoweredBudgets`; script scheduler/47.
