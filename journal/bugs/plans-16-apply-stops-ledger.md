# An accepted `apply` stopped the ledger

- **Found by:** a model testing plan changes.
- **Symptom:** With a hung disk on one node, or a dead node and a dead witness, a plan that removed witnesses was accepted, and no quorum remained.
- **Cause:** The guard counted a node with a hung disk and a dead witness as working, and ran only before the staging. `member remove` had its own guard, with the first fault.
- **Fix:** `ConfirmQuorum` has the remaining nodes and witnesses sync an empty entry, and counts them by the rule for commits. It runs before the staging, before the activation and in `member remove`. Each check costs one commit, and a refusal takes up to 13 s.
- **Test:** `TestConfirmQuorumCountsOnlyHostsThatStillSync`; plans/16.
