# A slow commit lost or repeated `lumen sync approve`

- **Found by:** a model testing the ledger.
- **Symptom:** The command succeeded with the hold in force, or with two events.
- **Cause:** The end of the request released the mutex while its update was queued.
- **Fix:** The mutex is held until the commit, and the ledger skips a repeated ID.
- **Test:** `TestSyncUpdateExcludesTheNextUntilItIsCommitted`, `TestRepeatedSyncUpdateHasNoEffect`; scripts ledger/06, clients/11.
