# The sync dropped the hard edges to a workload without a pod

- **Found by:** a model reading the code.
- **Symptom:** After a power cut between the deletion of the only pod of db and the creation of the next, web started without it. `depends-on: db` could pass to the namespace `default` meanwhile.
- **Cause:** Pods do not show whether their workload is deleted. Controllers would, but operators have kinds of their own.
- **Fix:** The leader holds a change that removes the target of a remaining service's hard edge. Soft edges are still set aside.
- **Cost:** The deletion of such a workload needs `lumen sync approve`, and no other change applies while it has no pod.
- **Test:** `TestRemovalOfAHardDependencyIsHeld`; script connectors/55. Script connectors/81 and `TestSyncFollowsARealAPIServer` now approve their removals.
