# A machine with a reused ID never registered

- **Found by:** two models, testing plan changes and the record of requests.
- **Symptom:** Its agent started nothing and answered no lookup.
- **Cause:** The activation reset the machine's record and published no assignment. The relay kept serving that of the former machine, so the compare-and-swap of the registration failed.
- **Fix:** Ledger nodes publish the assignment of each reused ID. Relays need no change.
- **Test:** `TestReusedMachineIDGetsANewAssignment`; plans/12, record/11.
