# A machine added while the region was armed got grants without its gate

- **Found by:** a model testing gated services and the handover.
- **Symptom:** After a handover and `lumen arm`, a new machine got a grant for an instance that the normal scheduler already ran.
- **Cause:** The owner of a new machine followed from standby, not from the existence of a normal scheduler.
- **Fix:** The ledger records that there has been a handover. An upgraded one infers that from its owners and its last 10,000 events.
- **Test:** `TestMachineAddedAfterAHandoverNeedsItsGate`; script `gated/20`.
