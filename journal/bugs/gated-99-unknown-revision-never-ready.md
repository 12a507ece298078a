# A pod that was granted with an outdated probe was never ready

- **Found by:** a model testing the clients and connectors.
- **Symptom:** After the handover and a plan with its probe, a healthy pod stayed unlisted, at its `start_watts`.
- **Cause:** Only an instance that had once been ready got the probe of the active plan.
- **Fix:** Behind an open gate, a starting pod with a revision gets it too.
- **Test:** `TestPodThatWasNeverReadyGetsPlanProbeBehindOpenGate`; script gated/99.
