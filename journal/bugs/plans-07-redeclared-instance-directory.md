# An instance that was declared again got a sibling's data directory

- **Found by:** a model testing plan changes.
- **Symptom:** After a corrected manifest or a rollback, an instance served the data of another.
- **Cause:** Any removal and addition on one machine were paired by index as a port change.
- **Fix:** A running instance keeps its directory, and the activation checks that from entry version 3. A rollback restores the directories of its version. Rows that share a directory are paired first, and moves between machines not at all. A manifest that could mean either of two used directories is refused, so it takes two commands.
- **Test:** `TestRunningInstanceThatIsDeclaredAgainKeepsItsDirectory`, `TestFormerPortsGetTheirDirectoriesBack`, `TestRevertedMovesReturnToTheirOwnDirectories`, `TestActivationKeepsTheDirectoryOfAnOpenGrant`, `TestChoiceBetweenTwoUsedDirectoriesIsRefused`; plans/07.
