# Two replacements shared one data directory

- **Found by:** four models, testing the agent, the ledger, plan changes and the scheduler.
- **Symptom:** Two replacements on one machine wrote the same files. After a power cut, one started on the files of another instance.
- **Cause:** Their directories were numbered by the order of the IDs that the agent process knew.
- **Fix:** The name is `SERVICE-rINDEX`, and the grant's record saves it. A replacement that fef1084 launched keeps its directory for the rest of the boot. The agent finds that from the environment or working directory of the process, or else from the saved settings. [A later fix](reading-legacy-replacement-directory.md) keeps it across boots.
- **Test:** `TestReplacementsHaveSeparateDirectoriesInAnyOrder`, `TestReplacementKeepsItsLegacyDirectory`; agent/07, ledger/18, plans/03, scheduler/15, plans/19.
