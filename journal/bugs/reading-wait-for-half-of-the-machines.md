# The wait for half of the machines could begin again, or end early

- **Found by:** a model reading the code.
- **Symptom:** Long after `lumen recover`, removing registered machines made all instances with data wait. A second recovery ended the wait.
- **Cause:** The ratio was evaluated for as long as a machine was unaccounted, and only the last recovery's sources counted.
- **Fix:** The wait ends once, and a recovery carries it. The command now announces it.
- **Test:** `TestWaitForHalfOfTheMachinesEndsOnce`, `TestWaitForHalfOfTheMachinesOutlastsASecondRecovery`.
