# Ordinary scaling left instances that a cold start refused to launch

- **Found by:** a model reading the code and a random search for refusals, and confirmed on real processes.
- **Symptom:** The launch failed with `may be its own` after scaling down and up, or beside data of an instance that was removed before the upgrade.
- **Cause:** Any return counted as a possible change of UID, duplicates counted as rivals, and the migration derived no retirement.
- **Fix:** [Four narrower rules](../instance-identity.md#no-empty-directory-beside-data).
- **Test:** `TestDuplicatesTakeRetiredDirectoriesInOrder`, `TestInstanceThatWasScaledAwayMovesBesideRetiredData`, `TestInstanceThatReturnsBeforeItsFirstLaunchTakesOverTheOnlyData`, `TestRemovalBeforeTheUpgradeIsARetirement`; script repair/125.
