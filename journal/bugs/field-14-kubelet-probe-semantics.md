# An imported pod was ready before the kubelet said so

- **Found by:** a model testing the import.
- **Symptom:** A dependent started despite its dependency's `startupProbe`, `initialDelaySeconds` or redirect to status 503, and the import listed nothing. A static pod without a host port was listed if another program listened at that port of its machine.
- **Cause:** The import kept only the kind, path, port and a longer timeout of one readiness probe, and probed a container's port at the machine's address.
- **Fix:** Probes have [the kubelet's rules](../kubelet-probes.md). A static pod that cannot be reached gets a probe that always fails, and a note.
- **Test:** `TestProbeHasEveryConditionOfThePodOrListsIt`, `TestRequestFollowsTheRulesOfTheKubelet`, `TestStartupProbeMustPassOnceInEachStart`; field/14.
