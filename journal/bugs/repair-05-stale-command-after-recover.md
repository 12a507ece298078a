# Agents kept the commands of a plan version that `recover` had lost

- **Found by:** a model testing ledger repair and certificates.
- **Symptom:** After a reboot an instance ran a command that the active plan did not have.
- **Cause:** The agent compared counts of launch changes from two histories.
- **Fix:** An agent fetches its launch fields for the first plan of a later epoch. That change takes as long as one that alters every command. `recover` says when agents hold a later version.
- **Test:** `TestPlanOfLaterEpochNeedsItsLaunches`; repair/05.
