# The checker reported a lost record for a new oneshot

- **Found by:** a model testing new seeds of the protocol simulation.
- **Symptom:** Seeds 30681056 and 30931064 failed with `lost_record`. A completed oneshot had changed its port, and a later plan added an instance at the former port.
- **Cause:** The ledger moves a completion to the new port. The checker copied it.
- **Fix:** An instance that is added at such a port, and continues no other, may be granted if another declared instance can have the completion, or the plan has forgotten the heir. A first version lacked these conditions, and so missed a second run after a removal.
- **Test:** `TestSeedsThatDeclareAOneshotAgain`, `TestOneshotAtItsFormerPortIsGrantedOnlyWithoutItsCompletion`.
