# A power cut after lumen recover reverted operator.yaml

- **Found by:** a model testing the operator's tools.
- **Symptom:** `lumen status` found no leader, although the new ledger worked.
- **Cause:** The directory was not synced after the rename.
- **Fix:** It is. Also, `lumen provision` syncs its directories before it renames them, so that a power cut during the command leaves none with empty files.
- **Test:** `TestMachineDirectoryIsSyncedBeforeItsRename`, `TestReplaceFileOpensTheDirectoryAfterTheRename`; script `repair/94`.
