# The first annotated pod took the service from its siblings

- **Found by:** a model testing the clients and connectors.
- **Symptom:** `min_ready` was capped at one pod, and the others were never granted.
- **Cause:** The annotation `lumen.example/service` ranked first, so the other pods were renamed.
- **Fix:** Pods of that namespace that wait for the name join the service.
- **Test:** `TestAnnotatedPodSharesTheServiceForWhichItsSiblingsWait`; script connectors/95.
