# An adopted replacement lost its directory

- **Found by:** a model testing the agent.
- **Symptom:** After an agent restart, its exec probe and `stop_command` ran in `instances/instances/data` and failed.
- **Cause:** Adoption built the paths from the specs, which lack a replacement until it is fetched.
- **Fix:** An attempt takes its paths from the directory name in its record. So do the log and its rotation. It costs one optional field of the state file.
- **Test:** `TestAdoptedReplacementKeepsItsDirectory`; agent/08.
