# Witness candidates never moved into added domains

- **Found by:** a model testing the ledger and consensus.
- **Symptom:** A region that began with 15 machines in the domain of one node stopped at the loss of that domain, after it had grown into others.
- **Cause:** Every declared candidate was kept, and none was added beyond 15.
- **Fix:** A domain with a minority of the nodes yields its candidates beyond 10 to machines elsewhere. It costs one pass over the machines every 2 s at most.
- **Test:** `TestWitnessCandidatesMoveIntoAddedDomains`; ledger/07.
