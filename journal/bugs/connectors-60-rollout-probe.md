# The first pod of a rollout changed the probe of all

- **Found by:** a model testing the importers and the sync.
- **Symptom:** Healthy pods left discovery, or an unhealthy one entered it, because of a new pod that never started.
- **Cause:** A service has one probe, which was the newest pod's.
- **Fix:** It is the probe of most pods, and a difference is set aside. Still open: during such a rollout, the other pods are judged by a probe that they do not declare.
- **Test:** `TestRolloutChangesTheProbeWithMostPods`; script connectors/60.
