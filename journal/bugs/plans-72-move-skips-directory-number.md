# A move skipped a directory number on a fresh machine

- **Found by:** a model testing a fix.
- **Symptom:** After any reuse of a service's row, a moved instance got `db-PORT-1` where the service had never run. It ignored data copied to `db-PORT-0`, and started in an empty directory if it was later removed and declared again.
- **Cause:** A regression of the fix for [a move into a sibling's directory](reading-move-into-orphan-directory.md). A move added removed rows up to a bound for the whole service. Their reuse raised the bound, so the plan also grew.
- **Fix:** Those rows, the bound and its plan field are removed. No release had them.
- **Cost:** A move could again get [the directory of a removed sibling](plans-74-move-into-directory-of-reused-row.md) whose row was reused.
- **Test:** `TestMoveToAFreshMachineGetsDirectoryZero`; script plans/72.
