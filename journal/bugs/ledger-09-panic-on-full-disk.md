# A node panicked when it started on a nearly full disk

- **Found by:** a model testing the ledger and consensus.
- **Symptom:** It ended with `integer divide by zero` instead of the path and the cause.
- **Cause:** `pebble.Open` started a compaction and the collection of table statistics, failed at a later write, and closed the file cache under them.
- **Fix:** A compaction scheduler admits none until `Open` has succeeded, and then one at a time, as the default does. Table statistics are off, so the space of deleted entries is reclaimed only by the next ordinary compaction.
- **Test:** `TestOpenThatFailsAfterItsFlushStartsNoCompaction`; ledger/09.
