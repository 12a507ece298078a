# A reused row lost the record of its data directory

- **Found by:** a model testing the operator's tools.
- **Symptom:** A rollback started in an empty directory, and a move in that of a sibling.
- **Cause:** The row is the only record of a directory.
- **Fix:** A rollback adds a removed row for each directory that the restored version had inherited. The row that a moved instance with siblings has left is not reused while that instance and the machine are declared. The row of an instance that a manifest has removed, or that left under an earlier release, is still reused, and a later move to its placement then gets its directory: only the machine knows that it exists.
- **Cost:** One row stays for each such move, unless the service has `replace` or is gated.
- **Test:** `TestRollbackRestoresADirectoryWhoseRowWasReused`, `TestRowThatAMovedInstanceLeftIsNotReused`; script plans/71.
