# The handover started an `after_fence` instance beside its replacement

- **Found by:** a model testing gated services and the handover.
- **Symptom:** A fenced machine booted after its instance had been replaced. Lumen withheld the grant, and then opened the gate, so the normal scheduler started a second writer.
- **Cause:** None of the three ways to open a gate asked what a grant asks.
- **Fix:** All three use `FindDuplicateBehindGate`, which also covers a predecessor. The whole machine waits at its gate until the plan has the new placement, the other process ends, or `lumen handover --force`.
- **Test:** `TestGateStaysClosedBesideAnAfterFenceReplacement`, `TestManualHandoverBesideAnAfterFenceReplacementNeedsForce`; script `gated/23`.
