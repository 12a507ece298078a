# A soft edge with machine scope was timed for the whole region

- **Found by:** a model testing large regions.
- **Symptom:** A dead machine waived it for every later boot, and a chain waited once for each layer.
- **Cause:** The timers and the waiver ignored the scope.
- **Fix:** Each machine has a clock for each target. From entry version 3, a timeout waives the edge only on its machine, until that boots.
- **Cost:** Entries and snapshots list the machines of such a waiver. With 40,000 waiting instances, a timeout can act up to 1 s late.
- **Test:** `TestRebootedMachineWaitsForItsOwnSoftDependency`, `TestChainSharesTheClockOfALocalSoftDependency`, `TestTimeoutOnOneMachineReleasesNoOther`; script large/04.
