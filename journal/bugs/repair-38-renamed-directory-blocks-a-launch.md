# A renamed data directory blocked a launch after `recover`

- **Found by:** a model testing the fixes of plan changes and the scheduler.
- **Symptom:** `db-5000-0.damaged` counted as the directory of a lost plan, so db never started.
- **Cause:** The check of lost plan versions accepted any name with the right number of hyphens.
- **Fix:** The port and the occurrence must be numbers.
- **Test:** `TestRenamedDirectoryBlocksNoLaunch`; script repair/38.
