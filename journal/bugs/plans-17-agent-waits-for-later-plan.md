# An agent waited for a plan that did not exist

- **Found by:** a model testing plan changes.
- **Symptom:** An agent that restarted beside the process of a reused row never registered.
- **Cause:** It took every unknown ID for one of a later plan.
- **Fix:** A grant below the plan's `BaseGeneration` is of a former instance. The agent goes on, and stops it.
- **Test:** `TestGrantOfAReusedRowIsStoppedAndNeedsNoLaterPlan`; script plans/17.
