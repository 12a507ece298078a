# Instances of a machine that never booted counted as startable

- **Found by:** a model testing reports.
- **Symptom:** With a permanent `power_cut` before the boot, a run had no `serving_seconds` although the region served.
- **Cause:** The analysis took the boot times from the scenario, and ignored its faults.
- **Fix:** Such a machine never boots. One that dies after its boot keeps its startable instances, as the measures define them, and the reason counts these.
- **Test:** `TestMachineThatIsCutBeforeItsBootHasNoStartableInstance`.
