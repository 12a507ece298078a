# Certificate commands never completed with slow commits

- **Found by:** a model testing the ledger.
- **Symptom:** A committed revocation ended with "no leader answered".
- **Cause:** Each retry waited for another commit.
- **Fix:** A retry is answered from its event.
- **Test:** `TestRequestIDIsAcknowledgedOnlyForItsOwnChange`; scripts ledger/11.
