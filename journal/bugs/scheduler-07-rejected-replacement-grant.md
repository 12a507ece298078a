# A rejected grant of a replacement left its machine parked

- **Found by:** a model testing the scheduler, and protocol seed 10,152,353.
- **Symptom:** An instance did not get the free start of its machine.
- **Cause:** The proposed grant parked the machine's instances, and the ledger reports no change when it rejects one.
- **Fix:** The pass that proposes such a grant unparks the machine.
- **Test:** `TestRejectedGrantOfAReplacementUnparksItsMachine`; script scheduler/07.
