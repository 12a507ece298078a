# A flipped bit in `revocations.json` or `members.json` never healed

- **Found by:** a model testing the ledger.
- **Symptom:** Later revocations were acknowledged and ignored, or a machine stayed silent.
- **Cause:** The files had no checksum, and only something newer replaced them.
- **Fix:** Each has a checksum and a `.copy`, which costs a second sync for each change. A missing revocation and a differing membership of equal age are always adopted.
- **Test:** `TestRevocationsSurviveDamageOfTheirFile`, `TestDamagedIndexWithoutChecksumHidesNoRevocation`, `TestStoreAdoptsOtherContentOfEqualAge`; ledger/10.
