# The host of a readiness probe was dropped

- **Found by:** a model testing the importers and the sync.
- **Symptom:** A pod that serves its probe on 127.0.0.1 never became ready.
- **Cause:** The field was not read.
- **Fix:** A probe of another host than the pod's address is left out with a note, and its port is not the fallback.
- **Test:** `import_pod_declarations.txtar`; script connectors/07.
