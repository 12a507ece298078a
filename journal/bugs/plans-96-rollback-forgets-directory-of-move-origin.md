# After a rollback, a move back got an empty directory

- **Found by:** a model reviewing the fix of plans/94, with random plan changes.
- **Symptom:** db/0 changed its port on m1 and moved to m2. Later changes reused its rows on m1. After a rollback to the version of the move, `lumen move db/0 m1` started it in an empty directory beside its data.
- **Cause:** The rollback gave the origin of the move a new row, but restored inherited directories only for declared instances.
- **Fix:** It also restores that of an origin, with the row that names it. A later return to that directory at its first port can need `--directories-checked`, since the plan does not record who left that row.
- **Test:** `TestRollbackRestoresTheDirectoryOfAMoveOrigin`; script plans/96.
