# Late machines of a domain's outage lost the order

- **Found by:** a model testing gated services and the handover.
- **Symptom:** A dependent started 15 s before its dependency listened.
- **Cause:** Machines whose gates had opened no longer counted toward the outage, so a late boot or a new leader saw none.
- **Fix:** Machines whose previous boots ended within 15 s count too, which the ledger already records. Reboots of half a domain in that time are now recovered by grants.
- **Test:** `TestLateMachineOfADomainOutageKeepsTheOrder`; script `gated/05`.
