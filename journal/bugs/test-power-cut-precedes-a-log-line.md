# A test cut the power before a log line that it counted

- **Found by:** `TestD5AgentActsOnlyWithItsAddress`, in one run of `.ci/run`. 171 further runs passed.
- **Symptom:** It waited for a third warning about a missing address, and got two.
- **Cause:** The machine's suspension, 4 s after the loss of its address, preceded the agent's second warning, and the test then killed that agent. Why the agent was that late is unknown.
- **Fix:** The test waits for the second warning too.
- **Test:** The same.
