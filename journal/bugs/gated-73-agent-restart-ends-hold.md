# An agent restart ended the hold of a retired oneshot

- **Found by:** a model testing the fixes for shutdowns and gates.
- **Symptom:** A recovery in the next minute ran it again.
- **Cause:** The new agent's inventory had the old completion, which the ledger took for readiness.
- **Fix:** On a machine of the normal scheduler, a registration ignores the completion of an instance that can be probed.
- **Test:** `TestHoldOfOneshotOutlastsAgentRestart`; script `gated/73`.
