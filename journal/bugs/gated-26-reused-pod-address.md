# A deleted pod became ready at another pod's address

- **Found by:** a model testing gated services and the handover.
- **Symptom:** Discovery listed a service without a process, and its dependent was granted.
- **Cause:** The agent kept probing a caller's address after another caller had announced the same one.
- **Fix:** A call with an address that no interface of the host has ends the grants and observations of other caller IDs with it. A pod that never calls `lumen wait` announces nothing, so the agent cannot notice when such a pod gets the address.
- **Test:** `TestGrantOfAPodClosesWhenAnotherHasItsAddress`, `TestObservedCallerIsForgottenOnlyIfAnotherHasItsPodAddress`; scripts `gated/26` and `connectors/20`.
