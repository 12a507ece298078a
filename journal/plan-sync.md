# A plan that follows Kubernetes

## Problem

The plan was as old as the last `lumen import` and `lumen apply`, and nothing showed that age. One invalid annotation, or one pod on an unknown node, failed the whole update.
An unattended update adds two dangers. After a power cut the scheduler describes what is left of the region. And an API server with an empty etcd describes nothing, without an error.

Unless a row has a figure, its option was compared on paper only.

## Who decides that a change is safe

| option | result |
| --- | --- |
| The sync, from memory | A crash loop forgets the earlier removals, and lets 9% pass on each start. |
| The sync, from a file | A second host has no history, and `status` could not show a hold. |
| The sizes in the plan history | Its 1,000 versions cover 17 minutes at one change a second. |
| **The leader, from a record in the ledger** | Chosen. It commits the plan's size before each change, merged into 12 periods of the window. The ledger only stores the record, so the rule can change without a format version. |

A window of 24 hours would hold a region that scales down by a tenth every night, so the default is 1 hour. A hold stops the window; otherwise waiting would approve it.
An approval names an ID, because a removal can grow between `status` and `approve`.

While a removal is held, nothing else applies. Applying only the additions would charge each moved pod twice.

Reports are ledger entries too, one for each interval. In the leader's memory alone, a failover would make a dead sync look like none. Ages are in ledger time, so no wall clock is read (P6).

## What setting aside means

Leaving an item out is the obvious rule, and it is wrong for an item that the plan already has:

| left out | damage | rule |
| --- | --- | --- |
| A node whose zone label is mistyped | Its certificate is revoked. | It keeps its row. |
| `start-watts: 4O` | The service starts at 1 W, beyond the budget. | It keeps its value. |
| A database whose only pod is between two nodes | Its dependents lose their edges (P1). | It keeps its placement. Without dependents it is dropped, since it would keep the region from serving. |

So the importer takes the active plan as an optional input, which the sync reads from the leader after a restart. The same code then gives errors to `lumen import`, and notes to the sync.

## Reading Kubernetes

One pod of 3.5 KB, most of it `env`, on one AMD EPYC core, in a single run of 3,000:

| option | CPU | memory that a list holds |
| --- | --- | --- |
| The typed clientset | Not built: it links all of `k8s.io/api`. | |
| The dynamic client's objects, converted for the importer | 214 µs | 22.6 KB, or 47 GB for 2.1 million pods |
| **A reflector over the REST client, decoding into the importer's type** | 32 µs | A record of 40 bytes and its wrappers |

- A reflector that resumes after etcd has been restored watches a resource version in the future, and gets no error. Each failure therefore ends it, and the next one lists again.
- A watch is also silent while the API server hangs. Each confirmation makes one consistent read first.
- Streamed lists need a newer etcd than Debian's 3.4.23 or conda-forge's 3.4.16. They could not be tested, so they are off.

## Wrong guesses

- The first test with a real API server passed although no watch worked: the request lacked `watch=true`, and each change arrived with the next list. Only its 138 s showed that. It now fails if a watch ends while the server runs.
- The sync sent nothing if the manifest equalled the last confirmed one. A hold would then have outlived the return of its pods.
- A pod that started in a recovery keeps its open grant after the handover, and its deletion reports no exit. Each move would have charged its watts twice until a reboot, and `apply`'s rule would have
  refused the move of a service's only pod. In standby the sync skips that refusal. Behind an open gate, the agent closes the grant of a caller that the plan lacks and that fails its probe.
  A pod with no probe and no port still keeps its grant.

## The cost of a change

The sync sends a whole manifest, as `lumen apply` does, and the leader replicates the difference. A request with only the changed placements would need a second implementation of the base file's
rules, since `min_ready` and the scope of an edge depend on the placement. Instances keep their indexes, so that the difference stays small.

Ten changes of 100 pods at full size, on a 6-core virtual machine, with [the benchmark of the manual](../docs/performance.md#following-kubernetes), one run each:

| a changed workload | building the request, median | the sync's CPU | from the move to the active plan |
| --- | --- | --- | --- |
| Is sorted again | 2.9 s | 4.3 s | 6.4 s |
| **Merges its changes into the sorted pods** | 1.7 s | 2.7 s | 3.5 s, of which 1.4 s were gained by other changes to the leader |

Converting only the changed workloads was less incremental than it looked, because 1% of the workloads hold most pods, and so most moves. In a profile of the remaining work on 2 cores,
breaking cycles takes 0.4 s, merging the base file 0.4 s and encoding 0.1 s. That still grows with the region, and not with the change.
