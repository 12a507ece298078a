# A pod that was replaced during a recovery kept its instance

- **Found by:** a model testing the clients and connectors.
- **Symptom:** Its successor, which had another name, waited until an operator acted, and so did all dependents.
- **Cause:** The agent closed the grants of deleted pods only behind an open gate.
- **Fix:** Before that, a grant closes once it is not ready and the network namespace of its pod is removed. A pod with `hostNetwork` or its own kernel still needs `lumen wait --exited`.
- **Test:** `TestGrantOfADeletedPodClosesBeforeTheHandover`; script gated/98.
