# The checker's rule for a displaced duplicate was too wide

- **Found by:** two models reviewing the checker.
- **Symptom:** A new instance could displace one with the same placement whenever any earlier version had the same data directories.
- **Cause:** The exception for a rollback tested only one of its four conditions.
- **Fix:** The change must also be a rollback, the directories must differ from the previous version's, and no declared row may be reclaimed. A history now has a `rollback` control before such an activation.
- **Test:** `TestOnlyAnEarlierSetOfDirectoriesIsRestored`.
