# A move gave an instance a sibling's data directory

- **Found by:** a model testing the operator's tools.
- **Symptom:** `db/0` started on the data of a `db/1` that a manifest had removed there, or that had left under an earlier release.
- **Cause:** The fix of plans/06 took any removed row of which the plan did not say who had left it.
- **Fix:** A move takes only a row that the instance itself left. For rows of earlier releases, the retained plan versions show that.
- **Cost:** A move to a placement with such a row decodes up to 10 earlier plans.
- **Test:** `TestMoveTakesNoDirectoryOfARemovedSibling`, `TestRowOfAnEarlierReleaseReturnsOnlyToItsInstance`; scripts plans/70, plans/19.
