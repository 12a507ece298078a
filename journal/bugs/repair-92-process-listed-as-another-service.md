# After recover had lost plan versions, a process was listed as another service

- **Found by:** a model testing the operator's tools.
- **Symptom:** A service that had never listened was listed, and its hard dependent started.
- **Cause:** The new plans assigned the instance IDs otherwise. An agent whose plan file had been replaced registered its processes under their former IDs.
- **Fix:** The agent compares the saved service and port of each adopted grant with its plan, and does not register if they differ. Every fetch of a later plan checks its descent.
- **Cost:** That machine needs a reboot. A process whose state files and state holder are both lost cannot be checked.
- **Test:** `TestAdoptedGrantMustMatchThePlan`, `TestOpenKeepsTheSavedSpecOfARunningGrant`, `TestReplacedPlanMustDescendFromTheEarlierOne`; script `repair/92`.
