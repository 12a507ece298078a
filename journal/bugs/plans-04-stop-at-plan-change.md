# A plan change started a stopped instance

- **Found by:** a model testing plan changes.
- **Symptom:** A port change, or a removal and its rollback, ended a stop.
- **Cause:** An added row began without holds.
- **Fix:** `carryStops` passes on the order of the instance that had the data directory. The row of a stopped instance is not reused, unless its machine is revoked.
- **Cost:** An instance that is stopped and then removed keeps its row until its machine boots, or `lumen start` covers it.
- **Test:** `TestStopSurvivesAPortChangeAndARemoval`, `TestStopFollowsTheDataDirectory`, `TestRowOfAStoppedInstanceIsNotReused`; script plans/04.
