# `recover` charged open grants the watts of the newest plan

- **Found by:** a model testing ledger repair and certificates.
- **Symptom:** 160 W ran under a budget of 100 W.
- **Cause:** Former watts and domains were not carried.
- **Fix:** They are carried with the grants, also from a log that ends before the plan change. Without any log that holds the grant, its watts are unknown.
- **Test:** `TestRecoveryKeepsTheWattsOfOpenGrants`; repair/14, plans/15.
