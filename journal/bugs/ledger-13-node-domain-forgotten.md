# A renamed domain or a replaced node lost the node's domain

- **Found by:** a model testing the ledger and consensus.
- **Symptom:** Most witnesses gathered in the domain of one node, `lumen doctor` passed, and the loss of that domain stopped the ledger.
- **Cause:** The nodes' domains came only from `lumen init`, and a name also matched a removed domain.
- **Fix:** An applied plan carries the domain of each node address in an optional launch field, which earlier builds ignore. `lumen doctor` fails while a node's domain is unknown in a region that declares such domains.
- **Test:** `TestNodeDomainsFollowTheAppliedManifest`, `TestWitnessCheckFailsWhenTheDomainOfANodeBecomesUnknown`; ledger/13.
