# A grant during the staging left a new placement waiting

- **Found by:** a model testing plan changes.
- **Symptom:** `apply` succeeded, the old placement ran unlisted, and the new one waited for it permanently.
- **Cause:** Only the leader's copy was checked for takeovers.
- **Fix:** From entry version 3, the activation repeats `CheckTakeovers`.
- **Test:** `TestActivationRefusesATakeoverFromAGrantThatOpenedDuringStaging`; script plans/08.
