# A static pod without a port stalled the second recovery

- **Found by:** a model testing gated services and the handover.
- **Symptom:** The pod was never ready, and its dependents never started.
- **Cause:** After a handover it gets no grant, and an observation had nothing to probe.
- **Fix:** Behind a closed gate, an `external` instance with no command and a `running` probe becomes ready as under a grant: that long after its hard dependencies.
- **Test:** `TestStaticPodWithoutAPortIsReadyBehindAClosedGate`; script `gated/13`.
