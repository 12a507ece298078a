# An instance whose settings were lost was never probed

- **Found by:** a model testing the agent.
- **Symptom:** After a change of its probe and the loss of both saved copies, a failing instance stayed listed.
- **Cause:** The active plan's probe was not trusted with either verdict.
- **Fix:** Its failures withdraw the instance, and its successes still prove nothing. A healthy instance that fails the new probe therefore leaves the answers until it is stopped and started.
- **Test:** `TestLaterProbeOnlyWithdrawsAProcessWhoseSettingsAreLost`; `2.8-probe` of script `agent/90`.
