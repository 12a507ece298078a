# lumen recover dropped some stop orders without a pause

- **Found by:** a model testing the operator's tools.
- **Symptom:** A replacement started on a stopped spare machine, and a rollback started a stopped instance.
- **Cause:** Only the orders of declared instances caused the pause.
- **Fix:** So do those of machines, replacements and removed rows, and those that return if a silent machine has kept its power.
- **Cost:** More recoveries need `lumen resume`.
- **Test:** `TestRecoveryPausesForDormantStops`, `TestRecoveryPausesForAStopThatReturnsWithASilentMachine`; script `repair/91`.
