# `lumen explain` did not name a machine that cannot fetch the plan

- **Found by:** a model testing the scheduler.
- **Symptom:** A hard dependent waited, and the explanation blamed the scheduler.
- **Cause:** The diagnosis judged a dependency by its ready records, but a grant needs them on heard machines.
- **Fix:** A dependency that has `min_ready` only with unheard machines is a blocker that names one of them.
- **Test:** `TestUnheardMachineIsNamedAsCause`.
