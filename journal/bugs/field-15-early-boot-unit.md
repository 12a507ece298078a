# The systemd import gated a unit of the early boot

- **Found by:** a model testing the import.
- **Symptom:** It advised the wait drop-in for a unit with `Before=local-fs.target`. That unit waits for the agent, and the agent for that target.
- **Cause:** Early units were skipped only where another unit pulled them in, not where a name or the directory selected them.
- **Fix:** The import follows `Before=` and `After=` through all units of the directories, back from what a grant needs: the agent, the node, the targets of bootup(7) up to `basic.target`, and the network's setup. It leaves those units to systemd, and refuses one that already waits. Without default dependencies, an order before a mount, a swap or a unit of systemd counts too, since the directories need not hold those.
- **Rejected:** Leaving out every unit with `DefaultDependencies=no`. That misses `Before=network.target`, and drops late units that are gated today.
- **Test:** `TestImportGatesNoUnitThatAGrantNeeds`; field/15.
