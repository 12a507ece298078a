# A rollback after `lumen recover` crashed the leader

- **Found by:** a property test.
- **Symptom:** Index out of range in `CheckTakeovers`.
- **Cause:** The rollback added a row for the origin of a move. On an unaccounted machine that counted as a predecessor, whose record did not exist yet.
- **Fix:** A row without a record has no stop order, so the change needs `--stop-removed`.
- **Test:** `TestRollbackThatAddsARowOnAnUnaccountedMachineIsRefused`.
