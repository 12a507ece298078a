# After `recover`, the machine that blocked an `after_fence` service was not named

- **Found by:** a model testing ledger repair and certificates.
- **Symptom:** The stall had no machine and no command.
- **Cause:** The explanation did not look for the machine.
- **Fix:** It names one, and suggests its fence. Any unregistered machine still blocks the service, because a lost plan may have given it another pool or slots.
- **Test:** `TestUnaccountedMachineIsNamedAsCause`; repair/19.
