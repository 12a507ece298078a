# A stop released the `run_watts` of an instance that could not restart at once

- **Found by:** a model testing the core.
- **Symptom:** After `lumen stop` and `lumen start` of a machine in a shortage, priority 4 had the power of priority 0. The fix of scheduler/85 had caused this.
- **Cause:** A stopped instance kept its `run_watts` only if its surge fitted beside what ran. Nothing told one that had had its power from one that was left out.
- **Fix:** The ledger records which instances had an open grant within their budgets at the stop. Until their next grant or boot, no equal or lower priority takes their `run_watts`. A higher priority that is left out still does: SC2 promises it the same watts, and a stop is the only way to make room for it.
- **Cost:** After the first such stop, a snapshot has one more byte for each instance.
- **Test:** `TestRunningInstanceKeepsItsRunWattsThroughAStop`, `TestKnownHigherPriorityTakesTheRunWattsOfAStoppedInstance`; script scheduler/30.
