# A boot erased `lumen waive`

- **Found by:** a model testing the ledger.
- **Symptom:** The dependent waited its whole `soft_timeout`.
- **Cause:** Closing a grant from before the outage expired the waiver.
- **Fix:** Only a grant on a confirmed machine ends an operator's waiver, and so does the next recovery.
- **Test:** `TestWaiverLastsForItsRecovery`; scripts ledger/04.
