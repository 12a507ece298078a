# lumen recover dropped some stop orders without a pause

- **Found by:** a model testing the operator's tools.
- **Symptom:** A replacement started on a stopped spare machine, and a rollback started a stopped instance.
- **Cause:** Only the orders of declared instances caused the pause.
- **Fix:** So do those of machines, replacements and removed rows, and those that return if a silent machine has kept its power.
- **Second fix:** After `lumen resume`, a rollback still started the instance, and no command could repeat the stop of a removed one. That stop is now carried. It ends with its machine's boot, or if the inventory shows a later grant, which proves the source outdated.
- **Cost:** More recoveries need `lumen resume`.
- **Test:** `TestRecoveryPausesForDormantStops`, `TestRecoveryPausesForAStopThatReturnsWithASilentMachine`, `TestRecoveryKeepsTheStopOfARemovedInstance`; script `repair/91`.
