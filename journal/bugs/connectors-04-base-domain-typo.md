# A misspelled domain in the base file removed its machines

- **Found by:** a model testing the importers and the sync.
- **Symptom:** The sync removed live machines, their instances and the edges to those.
- **Cause:** The machine's former row failed the same check, and it was left out like a new node.
- **Fix:** The round fails if a machine of the plan is valid in neither form. Cost: other changes wait for the correction.
- **Test:** `TestMisspelledBaseDomainFailsTheChange`; script connectors/04.
