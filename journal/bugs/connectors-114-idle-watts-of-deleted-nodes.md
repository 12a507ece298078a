# A sync kept the `idle_watts` of deleted nodes

- **Found by:** a model's review, before any release.
- **Symptom:** Under an autoscaler the draw grew with each deleted node, until a cold start could not fit. A flag avoided that only for nodes that were silent at some later change.
- **Cause:** Only `lumen stay-off` [freed them](reading-idle-watts-of-revoked-machine.md), and an autoscaler runs no command.
- **Rejected:** A further plan version for each such silence. A sync of `b72c9077` would have to read that plan, which it cannot once it has UIDs. A `stay-off` by the leader includes a fence, which permits replacements if the node is declared again.
- **Fix:** Each report of a sync without `--keep-idle-watts` frees those of the silent, removed machines without grants, except in an outage. That is no fence, and ends when the machine is heard or declared.
- **Cost:** P2 has an exception for a deleted node that stays on without its agent.
- **Test:** `TestSyncReportFreesIdleWattsUntilTheMachineIsHeardOrDeclared`, `TestSyncChangeFreesIdleWattsOfASilentRemovedMachine`; connectors/114.
