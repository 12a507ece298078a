# The readiness probe of a sidecar was dropped without a note

- **Found by:** a model testing the clients and connectors.
- **Symptom:** A pod whose init container has `restartPolicy: Always` and a `readinessProbe` got the probe of its main container, and the import listed nothing.
- **Cause:** The importer did not decode the probes of init containers.
- **Fix:** It lists such a probe of a workload's newest pod. The plan is unchanged.
- **Test:** `import_sidecar_probe.txtar`; script connectors/102.
