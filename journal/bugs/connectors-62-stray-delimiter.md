# A stray delimiter ended a Kubernetes file silently

- **Found by:** a model testing the importers and the sync.
- **Symptom:** The lists after a stray `}` or `]` were skipped, with exit status 0.
- **Cause:** `Decoder.More` is false there, as at the end of the file.
- **Fix:** The reader requires the end of the file after the last list.
- **Test:** `import_stray_delimiter.txtar` in `internal/cli`; script connectors/62.
