# `recover` dropped a pending `--stop-removed`

- **Found by:** a model testing ledger repair and certificates.
- **Symptom:** The old process ran unlisted, and the new placement waited for it permanently.
- **Cause:** No stop order was carried.
- **Fix:** Grants are carried with their stop orders, and last if the machine registers with the same boot and grant.
- **Test:** `TestNewPlacementWaitsAfterRecovery`, `TestLaterGrantOverridesCarriedStop`; repair/13.
