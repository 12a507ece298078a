# A static pod whose port change was set aside got a TCP probe

- **Found by:** a model testing the fix of connectors/93, which had caused it.
- **Symptom:** It was listed although its readiness probe failed.
- **Cause:** The sync replaced the probe, since it does not know the former one after a restart.
- **Fix:** That part of the earlier fix is undone: such a change is not set aside, and the plan keeps its probe.
- **Test:** `TestRefusedPortChangeOfAStaticPodFails`; script connectors/112.
