# A stop order stayed on the row of a former port

- **Found by:** a model testing the fixes of the ledger.
- **Symptom:** An instance that had been started again was held when a plan declared its first port again. The fix of plans/80 had caused this.
- **Cause:** The former row kept its hold after its grant had closed.
- **Fix:** Its order is marked as transferred, and ends with the grant.
- **Test:** `TestOrderOfAFormerPortEndsWithItsGrant`; script plans/88.
