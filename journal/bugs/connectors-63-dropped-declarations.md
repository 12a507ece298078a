# Declarations of a pod were dropped without a note

- **Found by:** a model testing the importers and the sync.
- **Symptom:** A misspelled annotation, and the probe of a second container, had no effect and no note.
- **Cause:** Neither was read.
- **Fix:** Both are listed.
- **Test:** `import_pod_declarations.txtar`; script connectors/63.
