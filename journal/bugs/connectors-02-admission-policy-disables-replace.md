# The admission policy made every workload `replace: never`

- **Found by:** a model testing the importers and the sync.
- **Symptom:** A pod that had moved never started in a recovery.
- **Cause:** The policy adds two `hostPath` volumes, which the import took for local data.
- **Fix:** Those two are ignored, by name and path. An existing plan changes with the next import or sync round.
- **Test:** `import_wait_volumes.txtar` in `internal/cli`; script connectors/02.
