# `recover` took a damaged write-ahead log for a complete one

- **Found by:** a model testing the operator's tools.
- **Symptom:** With a flipped bit in each node's log, it named no damage, lost the hold of a retired instance, and did not pause.
- **Cause:** Pebble takes such damage for a torn write. A node's start compares the log with its watermark, but `recover` did not, and its pause ignored damage.
- **Fix:** `recover` makes the same comparison, and pauses unless an intact log reaches the newest entry.
- **Test:** `TestSalvageReportsLostSyncedWrites`, `TestEntriesAreLackingUnlessAnIntactLogIsAsLong`; script repair/34.
