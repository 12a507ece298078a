# An imported Compose service mounted another directory

- **Found by:** a model testing the importers and the sync.
- **Symptom:** A bind mount of `${DATA_ROOT}/data` or `${PWD}/data` did not reach the data.
- **Cause:** The base file's `env` replaced the variables of `--env`, and at a start `PWD` was the instance's directory.
- **Fix:** `env` is merged by variable. `PWD` defaults to the project's directory, and the commands of a project that uses it set it.
- **Test:** `import_compose_variables.txtar` in `internal/cli`; script connectors/61.
