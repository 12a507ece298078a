# A pending dependency lost its edges in a drain

- **Found by:** a model testing the importers and the sync.
- **Symptom:** A dependent was granted without its hard dependency, whose pod was pending.
- **Cause:** Dependents and placements came only from the previous plan, so one round without either was irreversible. A terminating pod in a terminal phase was discarded.
- **Fix:** Pending workloads count as dependents, and such a pod counts as terminating. The sync keeps in memory the last placement and edges of a service that still has a pod or a dependent. If the workload has no pod at all, or all its former nodes are deleted, the change is [held](reading-dependency-without-pod.md). A restart of the sync forgets what the plan no longer has.
- **Test:** `TestPendingDependentKeepsItsPendingDependency`, `TestTerminatingPodInTerminalPhaseKeepsItsPlacement`, `TestPendingSuccessorRestoresTheFormerPlacement`; script connectors/03.
