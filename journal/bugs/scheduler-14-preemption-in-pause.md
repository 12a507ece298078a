# A start was preempted during a pause

- **Found by:** a model testing the scheduler.
- **Symptom:** A start got SIGTERM during `lumen pause`, for a restart that could get no grant.
- **Cause:** An anticipated preemption required only an idle beneficiary.
- **Fix:** The ledger and the scheduler ask `MayAnticipate`, which from entry version 3 also requires a mode that grants and a beneficiary without a hold.
- **Test:** `TestObstructingStartIsNotPreemptedInAPause`; script scheduler/14.
