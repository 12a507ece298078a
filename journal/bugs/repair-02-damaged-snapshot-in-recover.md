# A store with a damaged snapshot overrode an intact one in `recover`

- **Found by:** a model testing ledger repair and certificates.
- **Symptom:** A stopped service started after the recovery, or `recover` failed on an old `raft/damaged-N`.
- **Cause:** The entries after a missing snapshot were replayed on the empty state, and the longest log won.
- **Fix:** The state comes from the log without a gap that is newest by epoch, term and index. A longer log with a gap only adds restrictions, and its undecodable entries are skipped.
- **Test:** `TestIntactLogOfNewestTermGivesTheState`; repair/02.
