# The first annotated pod of a rollout set the probe of its siblings

- **Found by:** a model testing recent fixes.
- **Symptom:** Three pods that answered their readiness probe with 503 were listed. The fix of connectors/95 had caused this.
- **Cause:** Pods that joined the service of an annotated one got its probe.
- **Fix:** The commonest probe and those of the revisions are selected over all pods of the service.
- **Test:** `TestAnnotatedPodLeavesItsSiblingsTheirProbe`; script connectors/42.
