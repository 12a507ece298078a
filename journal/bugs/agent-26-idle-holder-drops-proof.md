# The idle holder discarded the proof that a grant was not launched

- **Found by:** a model testing the agent.
- **Symptom:** An `external` instance that was granted as its agent stopped never ran. With a `running` probe it was listed.
- **Cause:** The holder exited after a minute without open grants.
- **Fix:** It stays on a machine with an `external` or `gated` instance, which costs 6 MB while no agent runs. A `running` probe does not pass without a known launch.
- **Test:** `TestHolderIsNeededForTheProofOfAnIdleExternal`, `TestRunningProbeDoesNotPassWithoutKnownLaunch`; script `agent/26`.
