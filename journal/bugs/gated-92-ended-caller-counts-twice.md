# One process counted twice after a rollout

- **Found by:** a model testing the clients and connectors.
- **Symptom:** A dependent started below `min_ready`.
- **Cause:** An ended caller kept its instance, and was probed at its successor, which got a second one.
- **Fix:** A caller gets no instance while another of its service has the same address and port, unless the agent would notice its end or the probe tells the two apart.
- **Cost:** In standby, two tasks without a port count once unless their probe's command names `LUMEN_CALLER_ID` or `LUMEN_INDEX`.
- **Test:** `TestTwoCallersWithOneProbeTargetGetOneInstance`; script gated/92.
