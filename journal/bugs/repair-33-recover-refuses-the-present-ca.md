# `recover` refused the present CA in a dark region

- **Found by:** a model testing the operator's tools.
- **Symptom:** With a backup from before the rotation, only the retired CA was accepted. `fef1084` accepted both.
- **Cause:** Only an answering agent could show that a CA is newer than the sources.
- **Fix:** Every successor is newer than sources that hold the first CA. For a backup from between two later rotations the order is unknown, and the refusal says to start a machine.
- **Test:** `TestAuthorityCheckWhileNoAgentAnswers`; script repair/33.
