# A slow decline emptied the plan

- **Found by:** a model reading the code.
- **Symptom:** The sync applied any number of removals that stayed under the limit in each window.
- **Cause:** Sizes were forgotten with the window.
- **Fix:** From entry version 3, the ledger also keeps the largest size since an operator chose or approved one. A decline to under half of it is held. The limit of a tenth would hold a region that scales down every night.
- **Test:** `TestSlowDeclineIsHeldAtHalfOfTheLargestSize`.
