# A recovered plan without UIDs gave an instance another's directory

- **Found by:** a model testing the stored identities.
- **Symptom:** `lumen recover` lost plan versions of format 2, and the last manifest was applied again. A newly provisioned machine then started an instance on the data of a removed sibling. b72c9077 refused that launch.
- **Cause:** The identities replaced that release's check of the file `last-launch`, but a plan of format 2 writes none.
- **Fix:** A launch under such a plan writes `last-launch` again, because a file that is only read goes stale. A launch fails if its port ran last in an earlier epoch, in another directory with data and no identity, which no row with that port has.
  The check outlasts the change that adds the UIDs, up to the directory's first launch under them, which deletes the file.
- **Cost:** One failed `open` at each launch, and without UIDs a read and a write. Only a launch after a recovery can scan.
- **Test:** `TestRecoveredPlanWithoutUIDsNeedsADecisionForAnotherDirectory`, `TestRecoveredPlanWithoutUIDsRefusesNoLaunchInTheSameDirectory`, `TestLaunchRefusesAnotherDirectoryThanThatOfALostPlan`.
