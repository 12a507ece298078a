# The first pod of a rollout changed the probe of all

- **Found by:** a model testing the importers and the sync.
- **Symptom:** Healthy pods left discovery, or an unhealthy one entered it, because of a new pod that never started.
- **Cause:** A service has one probe, which was the newest pod's.
- **Fix:** It is the probe of most pods, and a difference is set aside. A [later fix](reading-probe-of-each-revision.md) gives each revision its own.
- **Test:** `TestRolloutChangesTheProbeWithMostPods`; script connectors/60.
