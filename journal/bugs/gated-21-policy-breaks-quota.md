# The admission policy broke quotas

- **Found by:** a model testing gated services and the handover.
- **Symptom:** A namespace with a `ResourceQuota` refused every pod, and elsewhere `Guaranteed` pods became `Burstable`.
- **Cause:** The init container had no `resources`.
- **Fix:** It gets those of the first container, which changes neither the effective request nor the QoS class.
- **Test:** `TestShippedFilesKeepTheirSettings`; script `gated/21`, with a real API server.
