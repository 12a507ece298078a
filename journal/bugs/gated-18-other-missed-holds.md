# A `oneshot`, a hung start and a port change escaped the hold

- **Found by:** a model testing gated services and the handover.
- **Symptom:** Each had failed its probe for 90 s in standby, and the next recovery started it.
- **Cause:** A completed `oneshot` was never probed, a starting daemon counted as up, and a new port began a new downtime.
- **Fix:** The first is observed if it has a probe, the second counts as down until it is ready, and the downtime follows the port. A start that is still under way a minute after a forced handover is now held until it is ready.
- **Test:** `TestEveryInstanceThatFailsItsProbeIsHeld`, `TestCompletedOneshotWithAProbeIsObservedInStandby`, `TestPortChangeKeepsTheDowntime`; script `gated/18`.
