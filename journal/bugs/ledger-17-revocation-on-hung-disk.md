# A node with a hung disk enforced only the first revocation

- **Found by:** a model testing the ledger.
- **Symptom:** It kept answering the second revoked user.
- **Cause:** One goroutine both enforced and stored the trust.
- **Fix:** Revocations and retired CAs take effect in memory, on a goroutine without I/O and before the store's lock.
- **Test:** `TestRevocationTakesEffectDuringHungWrite`; ledger/17.
