# An instance started in an empty directory beside its data

- **Found by:** a model reading the code.
- **Symptom:** After an undeclared rename, a rollback across expired versions, or a lost identity after `--new-data`, a database started empty.
- **Cause:** The agent refused only listed kinds of other data, and a decision never ended.
- **Fix:** [All other data needs a stored fact](../instance-identity.md#no-empty-directory-beside-data), and a decision applies to one start. Some moves now need `--new-data`.
- **Test:** `TestUndeclaredRenameInTwoChangesNeedsADecision`, `TestDecisionDoesNotCoverALaterLossOfTheIdentity`, `TestEveryInstanceFindsItsOwnData`.
