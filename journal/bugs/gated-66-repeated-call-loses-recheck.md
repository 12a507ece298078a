# A repeated call kept a machine suspended

- **Found by:** a model testing gated services and the handover.
- **Symptom:** A machine never returned to discovery after a pause of its agent.
- **Cause:** A repeated call restarted the probes without the recheck that was in progress, which then never ended.
- **Fix:** The restarted probes repeat the recheck.
- **Test:** `TestRecheckSurvivesARepeatedCall`; script `gated/66`.
