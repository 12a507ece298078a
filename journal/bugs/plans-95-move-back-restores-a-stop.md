# A move back with another port restored an earlier stop

- **Found by:** a model testing plan changes.
- **Symptom:** db/0 was stopped on m1, placed on m2 with another port by a manifest, and started. After `lumen move db/0 m1` it stayed held.
- **Cause:** The removed row on m1 kept its stop order. An added row takes the order of an earlier user of its data directory, and that also applied to the destination of a move.
- **Fix:** A move ends that order, as it does at the same port. Left on the removed row, it would have returned after a later removal and rollback. Only entries of version 3 have this rule.
- **Test:** `TestMoveBackAtAnotherPortEndsTheStopOfItsDirectory`; script plans/95.
