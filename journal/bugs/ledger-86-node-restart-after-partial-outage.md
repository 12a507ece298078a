# A restart of the ledger after a partial outage ended controls

- **Found by:** a model testing the fixes of the ledger.
- **Symptom:** A lowered `min_ready` ended when a machine of the earlier outage booted, and its dependent stayed down.
- **Cause:** The second cold start became the outage, and stayed it after the machines that it had suspended were confirmed in their old boots.
- **Fix:** The ledger keeps the superseded outage and its waivers, and restores them once most of those machines have survived.
- **Test:** `TestRestartOfTheLedgerAfterAPartialOutageEndsNoControl`; script ledger/86.
