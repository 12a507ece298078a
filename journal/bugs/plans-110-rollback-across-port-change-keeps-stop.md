# A rollback did not end the stop that it required

- **Found by:** a model testing the fix of plans/106, which had caused it.
- **Symptom:** After a rollback across a port change and a move, and another back, the instance stayed held by the first stop.
- **Cause:** The new kind of relocation required a stop, but only the direct kind ended one.
- **Fix:** Both end it. Only entries of version 3 have this rule.
- **Test:** `TestRollbackAcrossAPortChangeAndAMoveNeedsAClosedGrant`; script plans/110.
