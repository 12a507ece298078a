# A request limit was reported as a missing leader

- **Found by:** a model testing the commands.
- **Symptom:** A command that got only status 429 until its timeout said "no leader answered".
- **Cause:** The client dropped the leader's refusal, and the command replaced each timeout error by that text.
- **Fix:** The client keeps the refusal of its last complete attempt, and the command names the limit.
- **Test:** `TestStatusReportsARequestLimitAndNoOutage`.
