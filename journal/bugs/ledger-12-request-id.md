# A used `request_id` dropped another change, and was forgotten

- **Found by:** a model testing the ledger.
- **Symptom:** A revocation got 200 and no effect, and an old pause took effect again.
- **Cause:** Only the ID was compared, among the last 10,000 events.
- **Fix:** A digest of user, route and body must match, or the answer is 409. A million more IDs are kept, in at most 24 MB.
- **Test:** `TestRequestIDIsAcknowledgedOnlyForItsOwnChange`, `TestRequestIsRecognizedAfterItsEventIsDropped`; scripts ledger/12, clients/06.
