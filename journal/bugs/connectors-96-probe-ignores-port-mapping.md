# A pod with another host port was probed where it does not listen

- **Found by:** a model testing the clients and connectors.
- **Symptom:** A pod mapped the host port 8001 to its port 8080. As a static pod it was never ready, or was listed because of another program at the machine's port 8080. As a gated pod with a `probe` without `port` in the base file, it was never ready.
- **Cause:** The import kept the container port for a pod that is probed at the machine's address. A probe without a port uses the instance's, which is the host port, also at the pod's address.
- **Fix:** A static pod, or one that the base file makes `external`, is probed at the host port. A gated pod's probe without a port gets the container port, which is that of most pods if they differ.
- **Test:** `TestProbeHasThePortOfTheProbedAddress`, `TestBaseProbeKeepsTheContainerPortWhileThePodIsPending`; script connectors/96.
