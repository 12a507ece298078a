# A pod with several host ports was listed at a port that it lacked

- **Found by:** a model reading the code.
- **Symptom:** While a rollout changed one of its host ports, a pod could get the instance with the port of the other revision.
- **Cause:** Its call named no port, since the base file may choose any of them.
- **Fix:** The admission policy passes all as `LUMEN_HOST_PORTS`, and the agent gives the caller only an instance with one of them. A pod of an earlier policy, or on an agent of an earlier release, still fits any.
- **Cost:** An optional field in calls and caller records, and 16 bytes for each placement of an import. In a recovery, a pod whose declared or added instance has another port waits until the handover or a new plan.
- **Test:** `TestPodWithSeveralHostPortsGetsOnlyAnInstanceWithOneOfThem`, `TestCallerIsBoundToAnInstanceWithOneOfItsHostPorts`; script connectors/44.
