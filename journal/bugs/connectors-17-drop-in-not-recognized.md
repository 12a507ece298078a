# The import did not recognize the shipped drop-in

- **Found by:** a model testing the importers and the sync.
- **Symptom:** Every unit was listed as not waiting for a grant.
- **Cause:** The import looked for `lumen wait`, and the drop-in runs `lumend wait`.
- **Fix:** Both names count, and only in the commands of a start, so that `ExecStopPost=` alone does not.
- **Test:** `TestShippedDropInIsRecognized`; scripts connectors/17 and gated/12.
