# A move after a rollback started in an empty directory

- **Found by:** a model testing a fix.
- **Symptom:** `db/0` moved, a manifest recorded that, a rollback returned it, and the same move then gave it `db-5000-1`.
- **Cause:** Once the move had ended, the rollback counted as the removal of one instance and the addition of another.
- **Fix:** A change that removes a row and declares one that the same instance had left continues that instance.
- **Test:** `TestMoveAfterARollbackReturnsToItsDirectory`; script plans/73.
