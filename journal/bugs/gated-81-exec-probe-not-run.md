# A healthy instance without a port was never probed

- **Found by:** a model testing the fixes of the agent and the gates.
- **Symptom:** Of two gated instances on one machine that had not called, each with its own exec probe, only the first was ready. A dependent stalled.
- **Cause:** The fix of `gated/08` took all instances of a service without a port for one probe target.
- **Fix:** An exec probe that names `LUMEN_INDEX`, of an instance without a port, is skipped only beside an added instance.
- **Test:** `TestExecProbeWithoutAPortIsShadowedOnlyByAnAddedInstance`; script `gated/81`.
