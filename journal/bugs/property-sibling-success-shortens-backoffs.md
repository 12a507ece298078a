# The success of a sibling shortened backoffs under a true manifest

- **Found by:** `TestArbitraryRegionsRecover`, before any release.
- **Symptom:** `serving_seconds` was below `bound_seconds`, which counts the documented backoffs.
- **Cause:** A success in a failed service excused every failed attempt of its siblings, although nothing showed that they had a common cause.
- **Fix:** Only a sibling that has used its `max_attempts` is excused. The others keep their rank and their backoff.
- **Test:** `TestSuccessOfASiblingShortensNoBackoff`.
