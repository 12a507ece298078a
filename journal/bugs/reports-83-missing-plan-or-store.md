# lumen doctor passed without plan.bin or raft/store

- **Found by:** a model testing the fixes of the import, the sync and doctor.
- **Symptom:** It passed although no ledger node had the file, so the region could not restart.
- **Cause:** The storage check covered neither path.
- **Fix:** A ledger node checks that both exist, and launch.json.zst too. It does not read their content.
- **Test:** `TestReportNamesADirectoryThatCannotStart`; script reports/83.
