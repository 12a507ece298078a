# A move started in the directory of a sibling whose row was reused

- **Found by:** a model reading the code.
- **Symptom:** `db/0` became ready on the data of a `db/1` that a manifest had removed. A move back to a placement left under an earlier release, or a rollback to the second directory of a placement, could get another directory than its own.
- **Cause:** Agents number directories by the rows that exist. Who left a row under an earlier release was read from versions that expire.
- **Fix:** Partial. A move reuses no row at its destinations. A rollback restores the lower duplicates. The first change after an upgrade stores who left each row. For moves before the versions retained then, no record exists, and an empty directory is safer than a sibling's.
- **Fixed later:** A move got the directory of a sibling [whose row an earlier change had reused](plans-74-move-into-directory-of-reused-row.md). A bound for each service on the numbers of such directories, which every move skipped, was tried and undone: it gave [empty directories on fresh machines](plans-72-move-skips-directory-number.md), a more common case, and made the plan grow.
- **Cost:** One plan field that earlier builds ignore. Until the first change after an upgrade, each request for one may decode up to 10 plans.
- **Test:** `TestMoveReusesNoRowAtAnotherOfItsDestinations`, `TestRollbackRestoresTheNumberOfADirectory`, `TestRowOfAnEarlierReleaseOutlastsTheRetainedVersions`.
