# Another program's listener passed the probe

- **Found by:** a model testing the agent.
- **Symptom:** An instance that never listened was listed.
- **Cause:** The guard and `lumen init` ignored the probe's port. The guard skipped `notify` and `running` probes, and took a removed instance for a sibling.
- **Fix:** Both use the probe's port, and the guard covers every daemon. `init` and `apply` now refuse two services that are probed through one port by `probe.port`.
- **Test:** `TestEarlierListenerPassesNoProbe`, `TestTwoServicesProbedThroughOnePortAreRefused`; script `agent/09`.
