# An instance that was declared again got an empty or an older directory

- **Found by:** a model testing the stored identities.
- **Symptom:** After a port change, a removal and the reuse of its row, an instance that was declared again started empty, or on the data of an earlier user of its port. An instance also started empty after a port change if its directory was a link to a disk that was not mounted.
- **Cause:** A remaining row of an earlier port reserved the directory. Among several of one port, the first name won. A link without a target counted as a directory without data.
- **Fix:** Only the row of the last launch reserves a directory, and each identity ranks the users of its port. Such a link counts as unreadable. `apply` also warns of a `renamed_from` that names no machine.
- **Cost:** One more number in the identity.
- **Test:** `TestInstanceFindsItsDirectoryWhenOnlyItsLastRowWasReused`, `TestForgottenInstanceFindsTheLastDirectoryOfItsPort`, `TestPortChangeCreatesNoDirectoryBesideALinkToAnAbsentDisk`, `TestUnknownFormerNameOfAnAddedMachineHasAWarning`.
