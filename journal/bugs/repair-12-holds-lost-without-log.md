# `recover` without a log started held instances

- **Found by:** a model testing ledger repair and certificates.
- **Symptom:** A service's only instance ran twice, and a retired one restarted.
- **Cause:** Both holds came only from the log.
- **Fix:** Holds for predecessors are derived from the plan's removed rows. If entries are known to be missing and an instance could have been retired, the region begins paused, which costs a `lumen resume`.
- **Test:** `TestNewPlacementWaitsAfterRecovery`, `TestRecoveryWithoutLogPausesIfAnInstanceMayBeRetired`; repair/12.
