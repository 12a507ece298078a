# Ledger time went back when an added node took office

- **Found by:** a model testing the ledger.
- **Symptom:** Ages fell by the whole time for which the region had been idle.
- **Cause:** Only a batch tells a follower the time, and the new node had only replayed old ones.
- **Fix:** The leader commits a batch without effect after each change of members, and after a minute without one. A node whose host has rebooted within that minute can still lack its downtime.
- **Cost:** One entry a minute in an idle region.
- **Test:** `TestIdleLeaderTellsFollowersTheLedgerTime`; script ledger/14.
