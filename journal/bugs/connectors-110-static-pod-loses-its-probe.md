# A static pod without a host port lost its probe

- **Found by:** a model testing the fix of connectors/96, which had caused it.
- **Symptom:** It was listed although it did not serve. One that calls `lumen wait` was probed at its host port.
- **Cause:** A probe whose port had no host port was dropped, and every static pod was taken to be probed at the address of its machine.
- **Fix:** The probe keeps its container port in both cases.
- **Test:** `TestProbeHasThePortOfTheProbedAddress`; script connectors/110.
