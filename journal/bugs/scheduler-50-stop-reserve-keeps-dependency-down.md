# The reserve of a stopped service kept its dependency down

- **Found by:** a model testing the fixes of the scheduler.
- **Symptom:** After `lumen stop` and a lower budget, an instance that exited stayed down at a draw of 0 W. The fix of scheduler/30 had caused this.
- **Cause:** The reserve was checked against the budgets only at the stop, and held against the stopped service's own dependencies. The liveness search neither stopped a service nor lowered a budget.
- **Fix:** A new budget or plan ends the reserves that no longer fit beside what runs. No reserve holds against an instance that a stopped one needs, which matters once a higher priority has taken part of the power.
- **Cost:** While a reserve exists, each change of a budget or of the plan visits every instance twice more. Raising the budget again does not restore a reserve.
- **Test:** `TestLoweredBudgetEndsTheStopReservesThatItCannotHold`, `TestStopReserveYieldsToItsOwnDependency`; script scheduler/50. `TestLivenessWithLoweredBudgets` now stops a service and lowers the budgets, but its 300 default regions pass without this fix.
