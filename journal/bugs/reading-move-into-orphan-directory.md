# A move started in the directory of a sibling whose row was reused

- **Found by:** a model reading the code.
- **Symptom:** `db/0` became ready on the data of a `db/1` that a manifest had removed. A move back to a placement left under an earlier release, or a rollback to the second directory of a placement, could get another directory than its own.
- **Cause:** Agents number directories by the rows that exist. Who left a row under an earlier release was read from versions that expire.
- **Fix:** A plan has, for each service, a bound on the numbers of directories without a row. A move adds removed rows up to that bound, which agents of every release count, and reuses no row at its destinations. A rollback restores the lower duplicates. The first change after an upgrade stores who left each row. For moves before the versions retained then, no record exists, and an empty directory is safer than a sibling's.
- **Cost:** Two plan fields that earlier builds ignore, and usually one more row for such a move. A manifest that declares that placement anew after its row was reused gets directory 0, and not the moved instance's. Until the first change after an upgrade, each request for one may decode up to 10 plans.
- **Test:** `TestMoveSkipsDirectoriesWhoseRowsWereReused`, `TestMoveReusesNoRowAtAnotherOfItsDestinations`, `TestRollbackRestoresTheNumberOfADirectory`, `TestRowOfAnEarlierReleaseOutlastsTheRetainedVersions`; script `plans/71`. `TestKnownEmptyDirectoryAfterAnUnrecordedMove` shows the rest.
