# A group with one retry left got no excused attempts

- **Found by:** a model's random regions with undeclared dependencies, before any release.
- **Symptom:** A `start_together` group that had failed for a dependency without evidence stayed down, although that was ready.
- **Cause:** A failed service got either one preferred retry or excused attempts. One member with attempts left was preferred for good, and could form no quorum with its exhausted siblings.
- **Fix:** A group that lacks several members gets both.
- **Test:** `TestExcusedAttemptsRecoverEveryMemberOfAGroup`.
