# A rollback across a port change and a move ran an instance twice

- **Found by:** a model testing the operator's tools.
- **Symptom:** After a port change and a move, `lumen rollback 1 --stop-removed` started the instance on its first machine while it still ran on the second.
- **Cause:** The ends of a move were paired through the declared row, which has another port in the restored plan. A rollback that restored a move had the same gap.
- **Fix:** The remaining rows are paired by service and declared machine, and need a closed grant. Under entry version 3 the activation repeats the check.
- **Test:** `TestRollbackAcrossAPortChangeAndAMoveNeedsAClosedGrant`; script plans/106.
