# An entry of the base file lost the probe of its own pod

- **Found by:** a model testing the fix of connectors/92, which had caused it.
- **Symptom:** With a pending pod, or a second port, the pod was listed although it did not serve.
- **Cause:** The entry counted as a separate service unless a pod matched its machine and first port.
- **Fix:** A gated or `external` entry is separate only if all pods of its name are on other machines. That undoes the earlier fix for a namesake that is pending or on its machine.
- **Test:** `TestGatedEntryOnTheMachinesOfItsPodsKeepsTheirProbe`; script connectors/111.
