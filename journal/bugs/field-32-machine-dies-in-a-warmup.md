# A machine that died in a warmup held `max_dependent_load` permanently

- **Found by:** a model that read the change, before any release.
- **Symptom:** With a limit of 1, no further dependent started. Likewise `unready_timeout` waited beyond 30 s for an instance whose machine died between two attempts.
- **Cause:** Both waits end once the machine is absent, and the leader declared only a machine with a start or a stop absent. The ledger's tests applied the absence themselves.
- **Fix:** A warmup that holds such a limit, and an awaited restart, count too.
- **Test:** `TestMachineThatDiesDuringAWarmupFreesTheDependentLoad`, `TestMachineThatDiesBetweenTheAttemptsOfARestartBecomesAbsent`; field/32.
