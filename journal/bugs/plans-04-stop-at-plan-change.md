# A plan change started a stopped instance

- **Found by:** a model testing plan changes.
- **Symptom:** A port change, or a removal and its rollback, ended a stop.
- **Cause:** An added row began without holds.
- **Fix:** `carryStops` passes on the order of the instance that the row continues. A removed row that a later plan has reused keeps nothing.
- **Test:** `TestStopSurvivesAPortChangeAndARemoval`; scripts plans/04.
