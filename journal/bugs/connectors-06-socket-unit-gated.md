# Sockets, mounts and timers were gated

- **Found by:** a model testing the importers and the sync.
- **Symptom:** Their dependents waited forever, since such a unit cannot call `lumen wait`.
- **Cause:** The systemd import excluded only targets.
- **Fix:** Without `--external`, only service units are gated. Dependents inherit the edges of the others. An existing plan needs a new import.
- **Test:** `import_socket_unit.txtar` in `internal/cli`; scripts connectors/06 and gated/24.
