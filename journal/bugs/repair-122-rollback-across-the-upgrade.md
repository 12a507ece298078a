# A rollback across the upgrade lost an instance's directory

- **Found by:** a model testing the stored identities.
- **Symptom:** After the upgrade from b72c9077, a rollback to a version whose row that release had reused started the instance in an empty directory, or did so at its next move. If that release had passed a row to a sibling, an instance got the sibling's data. Until all agents were upgraded, a manifest or a restored move could also lose a directory without a refusal.
- **Cause:** A restored row that the plan lacked got a second UID. The migration took all rows that the old records join for one instance. The property test wrote its old plans with the new code, which reuses no such row.
- **Fix:** A rollback finds the UID by the directory's name at any port, or else through the retained versions. The agent refuses a launch whose recorded directory has another UID. Rows of one UID with two directories on a machine attribute neither, and a rollback to a row that has changed its directory is refused. Without UIDs, manifests and the origins of moves are checked too.
- **Cost:** Such a rollback decodes the retained versions after it. Some changes need a decision.
- **Test:** `TestRollbackFindsTheDirectoryOfARowThatTheThirdReleaseReused`, `TestRollbackAcrossARowThatTheThirdReleaseReusedKeepsTheUID`, `TestUIDWithTwoDirectoriesGetsNoneOfASibling` and their neighbors, `TestManifestWithoutUIDsMovesNoInstanceBesideUnrecordedDirectories`; script repair/122. They were found by running `TestEveryInstanceFindsItsOwnData` with its first versions built by package `plan` of b72c9077.
