# A reserve on a fenced machine ended that of another stopped instance

- **Found by:** a model testing the fix of scheduler/101, which had widened it to a stop after the loss.
- **Symptom:** After any `lumen apply`, a rival took the watts of a stopped instance on a healthy machine.
- **Cause:** The ledger counted a reserve that the scheduler had given away, and made room by priority.
- **Fix:** It first ends the reserves on silent machines. Only entries of version 3 have such reserves.
- **Test:** `TestStopReserveOnALostMachineEndsBeforeOthers`; script scheduler/114.
