# An added instance that the plan declared blocked its whole service

- **Found by:** the protocol simulation, seed 30,491,147.
- **Symptom:** After a gated service lost `replace: always`, none of its instances got a grant while one added instance ran, and the gates of their machines stayed closed unless they were ready. `--stop-removed` did not end it.
- **Cause:** A plan had declared the machine and port of the added instance, and removed the instance that lent it its ID. Discovery and `--stop-removed` counted it as declared, but the rule against duplicates counted it as removed.
- **Fix:** From version 4 on, that rule and the check of a plan change use the same definition (`isOrphaned`).
- **`b72c9077`:** It has the bug.
- **Test:** `TestAddedInstanceThatThePlanDeclaresBlocksNoStart`.
