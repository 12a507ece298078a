# A lowered budget left out the dependents of a running service

- **Found by:** a model testing the scheduler.
- **Symptom:** After `lumen budget set`, a dependent in another, idle domain never started.
- **Cause:** The new sequence assumed that nothing ran, so the running dependency did not fit.
- **Fix:** If the sequence for a cold region leaves something out, the scheduler plans from what runs, and plans again when one of those instances ends.
- **Test:** `TestLoweredBudgetKeepsTheDependentsOfARunningService`; script scheduler/08.
