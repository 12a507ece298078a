# After the upgrade, a move back with another port got an empty directory

- **Found by:** a model testing plan changes.
- **Symptom:** An earlier release had reused the row of db on m1. After a port change, `lumen move db/0 m1` started it in an empty directory beside its data.
- **Cause:** Where a record was missing, the leader asked the agent only about directories with the new port.
- **Fix:** It also asks about every directory of the service that the plan does not record or has not traced, and refuses the move if one has data. The data of a removed sibling can therefore need `--directories-checked` too.
- **Test:** `TestUnrecordedDirectoryAtAnotherPortIsUncertain`, `TestMoveToAnUntracedRowAtAnotherPortIsUncertain`, `TestUsedDirectoriesMatchAWildcard`; script plans/93.
