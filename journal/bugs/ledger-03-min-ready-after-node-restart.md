# A restart of the ledger ended `min-ready`

- **Found by:** a model testing the ledger.
- **Symptom:** The declared value returned when a long-dead machine booted.
- **Cause:** That boot counted as a return from the ledger's outage.
- **Fix:** Only a machine that was lost in an outage begins its recovery.
- **Test:** `TestLoweredMinReadyEndsOnlyWithAnOutage`; scripts ledger/03.
