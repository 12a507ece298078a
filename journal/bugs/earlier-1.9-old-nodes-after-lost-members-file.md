# A machine followed old nodes after it lost `members.json`

- **Found by:** a model testing ledger repair and certificates.
- **Symptom:** Old nodes granted a start in a recovered, paused region.
- **Cause:** Without the file an agent used the nodes of `lumen init`.
- **Fix:** The agent uses the newer of the file and its copy. The loss of both, a machine that never learned of the epoch, and two recoveries from copies of `ca/` remain.
- **Test:** `TestMembershipSurvivesDamageOfItsFile`; repair/90.
