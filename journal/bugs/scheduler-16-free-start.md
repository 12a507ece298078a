# Beside a hung start, a free start was never used

- **Found by:** a model testing the scheduler.
- **Symptom:** The second of `max_starts: 2` stayed free for an instance that could not use it.
- **Cause:** An overdue replacement did not end the kept start, and a share was left for a neighbor without attempts.
- **Fix:** Replacements count, and their overdue timer unparks the machine. A share is left only for instances that are expected to start.
- **Test:** `TestMachineWithAnOverdueReplacementKeepsNoStart`, `TestShareIsNotKeptForANeighborWithoutAttempts`; script scheduler/16.
