# A primary that was retired 45 s before a power cut started again

- **Found by:** a model testing standby on real processes.
- **Symptom:** The recovery started the former primary beside its successor, and discovery listed it.
- **Cause:** Only a downtime of a minute led to a hold, although the ledger had heard the machine long after the instance went down.
- **Fix:** The ledger [stores that fact](../downtime-holds.md#the-last-minute) within about 5 s, and holds the instance when standby ends, unless a shutdown explains it.
- **Test:** `TestOutageHoldsOnlyWhatItsMachineOutlived`, `TestShutdownOfASmallRegionHoldsNothing`; field/13.
