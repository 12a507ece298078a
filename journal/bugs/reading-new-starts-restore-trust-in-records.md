# Each wave of starts restored the trust in contradicted durations

- **Found by:** a model that read the change, before any release.
- **Symptom:** The records ordered the starts again until the new ones were old enough to contradict theirs.
- **Cause:** An unfinished start was assumed to take its recorded duration, which counted as an exact prediction by the record and as an error of the estimate.
- **Fix:** Each prediction is compared with the sample as completed by that same prediction.
- **Test:** `TestNewStartsDoNotRestoreTheTrustInContradictedRecords`.
