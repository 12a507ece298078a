# Stopping members counted toward a quorum

- **Found by:** a model testing the core.
- **Symptom:** After `lumen stop` and `lumen start`, the first member of a `start_together` group to exit was granted alone, and used up its `max_attempts`.
- **Cause:** `CountMissingMembers` counted every open grant.
- **Fix:** Under the rules of version 3 it omits the grants whose stop is ordered.
- **Cost:** A member waits until enough others have exited.
- **Test:** `TestStoppingMembersCountTowardNoQuorum`; script scheduler/37.
