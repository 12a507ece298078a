# A soft edge with machine scope was timed for the whole region

- **Found by:** a model testing large regions.
- **Symptom:** A dead machine waived it for every later boot, and a chain waited once for each layer.
- **Cause:** The timers ignored the scope.
- **Fix:** Each machine has a clock for each target, and a boot ends the waiver. The waiver is still one record for the edge, so a timeout on one machine releases the instances that wait on others at that moment.
- **Test:** `TestRebootedMachineWaitsForItsOwnSoftDependency`, `TestChainSharesTheClockOfALocalSoftDependency`; scripts large/04.
