# A witness with a new address never answered again

- **Found by:** a model testing the ledger and consensus.
- **Symptom:** After machines were renumbered or their rows reused, the crash of one node stopped the ledger.
- **Cause:** The connection to a machine ID kept its first endpoint, and a machine was not listed at its new address while its former entry was in force.
- **Fix:** A new endpoint replaces the connection and the candidate's former entry. Replies still count only by machine and incarnation. The witness is silent from the plan change until its agent runs at the new address.
- **Test:** `TestWitnessCountsAtItsNewEndpoint`, `TestMachineWithANewAddressStaysAWitnessCandidate`; ledger/01.
