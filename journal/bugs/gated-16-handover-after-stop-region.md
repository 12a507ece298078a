# One reboot undid `lumen stop region`

- **Found by:** a model testing gated services.
- **Symptom:** The region handed itself over, and the next recovery stalled.
- **Cause:** The stop existed only as holds of instances that Lumen ran.
- **Fix:** The ledger records the stop of the region. It also defers the sync.
- **Test:** `TestStopOfRegionOutlastsOneReboot`; scripts gated/16.
