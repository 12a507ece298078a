# lumen doctor passed with a budget that admits no cold start

- **Found by:** a model testing status, doctor and the reports.
- **Symptom:** After the power cut a dependent never started.
- **Cause:** The analysis lets any instance be the last to start, also a hard dependency.
- **Fix:** `feasibility` also fails if the scheduler's own order leaves an instance out.
- **Test:** `TestBudgetThatNoOrderFitsIsInfeasible`; script reports/08.
