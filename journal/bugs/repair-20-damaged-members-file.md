# A damaged `members.json` did not heal

- **Found by:** a model testing ledger repair and certificates.
- **Symptom:** The machine could fetch no new command.
- **Cause:** The leader never announced the first nodes, and counted the acknowledgement of an earlier agent process.
- **Fix:** An acknowledgement ends with its registration. New directories omit the file for the first nodes, and the file has a copy.
- **Test:** `TestAcknowledgementEndsWithItsAgentProcess`, `TestMembershipSurvivesDamageOfItsFile`; repair/20.
