# A late registration erased a stop

- **Found by:** a model testing the ledger.
- **Symptom:** A service that was stopped early in a recovery started when its machine registered.
- **Cause:** Every new boot ID cleared the holds, although the boot could precede the stop.
- **Fix:** The ledger stores the index of each stop, and only a boot that is certainly later ends it. A stop also covers handed-over machines that may be booting. It costs 8 bytes an instance after a stop, and a stop of a machine that is off needs `lumen start`.
- **Test:** `TestStopOfThisRecoveryOutlastsALateRegistration`, `TestStopOutlastsTheFirstRegistration`; scripts ledger/05, repair/01.
