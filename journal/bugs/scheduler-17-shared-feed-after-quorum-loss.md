# Reboots during a loss of the quorum counted as a power cut

- **Found by:** a model testing the scheduler.
- **Symptom:** The watts of a running machine were freed, and the budget was exceeded.
- **Cause:** A cold term start suspends all machines in one entry, so any reboots in the gap seemed simultaneous.
- **Fix:** An agent stores that it has outlived its contact with the ledger by 15 s, and its next boot registers with that. Such a boot is no evidence of an outage, and refutes one that it outlived. Agents of earlier releases do not report it.
- **Cost:** If the ledger goes down over 15 s before the power does, `shared_feed` frees nothing, and dead machines need a fence. Registrations and snapshots have one more field.
- **Test:** `TestSharedFeedNeedsAllOfItsEvidence`, `TestNextBootReportsALongLossOfContact`; script scheduler/17.
