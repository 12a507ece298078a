# An instance whose probe has its own port was never held

- **Found by:** a model testing gated services and the handover.
- **Symptom:** A recovery started a retired primary. A dependent of such an instance was held although it went down later.
- **Cause:** The plan did not record that the probe has a port, so the ledger took the instance for unobservable.
- **Fix:** The plan's flag for an `exec` probe also covers such a probe, which needs no new format. A stored plan gets it at the next `lumen apply`.
- **Test:** `TestEveryInstanceThatFailsItsProbeIsHeld`; scripts `gated/04` and `gated/27`.
