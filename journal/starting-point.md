# Where the time went at b72c9077

The starting point of the work on slow machines, wrong manifests and size. Every figure is of `b72c9077`, and from one run. The regions were not those of `lumen generate`'s default seed, so repeat a measurement before you compare with it.
The scripts were a prototype of [`benchmarks/fleet`](../benchmarks/fleet/README.md), without warmups.

## The full region on a real fleet

**The question that one host could not answer.** No full-size run had included the supervisor, `fork` or a real network.

**Method** (real). 40,000 agents, each with its own PID namespace and boot ID, started 2.1M processes on 80 virtual hosts of 8 cores and 32 GiB. Each of 5 ledger nodes had another such host.
The disks were those of a power cut at 85% of a recovery, without their unsynced writes. 280 machines never booted. Start durations were divided by 6, boots were nearly real time, and each process looked up to 8 dependencies.
With 500 machines on 8 cores, a burst of launches starves the agents; on real hardware it would take the services' own starts to do that. Relay groups used loopback, the hosts were joined by a software tunnel, and their processors differed by up to a factor of 2.

| | s |
| --- | ---: |
| `serving_seconds`, real | **923** |
| Simulated, with the same inputs | 626 |
| The limit: the tight bound, for any schedule and free launches | 597 |
| Calculated from the CPU cost, with the hosts fully used from 460 s on | about 700 |

| phase of a machine, s | 50% | 90% | last |
| --- | ---: | ---: | ---: |
| Agent started | 103 | 179 | 389 |
| First launch | 107 | 182 | 406 |
| Last instance ready | 882 | 904 | 951 |

| the hosts' CPUs | user | kernel | disk wait | stolen | idle | idle because |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| 0 to 200 s | 15% | 13% | 0.3% | 2% | 70% | Machines were booting |
| 200 to 460 s | 9% | 15% | 0.1% | 4% | 72% | A chain of core services was starting, on time |
| 460 to 904 s | 21% | 33% | 0.8% | 2% | 43% | **The leader withheld waves and proofs** |

No host sent over 6 Mbit/s, and a ledger node at most 357, with a median of 27. `lumend` had about three quarters of the live processes' CPU time. With everything ready, 500 agents and the host's daemons still took 3 cores.

| figure | value |
| --- | --- |
| From 460 s: starts a second, in successive 10 s | 11,510, 51, 10,950, 31, 9,214, ... |
| From 460 s: lookups with a fresh view | **39%**, after 99.4% until then; under 5% in 205 of 440 seconds |
| From 460 s: calls of `lumen status` without current data | 70 of 102 |
| All lookups of one instance: p50, p99 | 53 ms, **17 s** |
| Last hard dependency to a service's first launch: p50, p99 | **9.4 s**, 76 s |
| Suspensions, with no failed machine | **53,875** |
| Grants; launches | 3,242,411; 2,121,962 |

**Why the last were last.** A cycle of about 20 s: a large wave made heartbeats late, the leader chose no wave and proved no view for 10 s, suspensions and returned grants followed, and the next wave was as large.
A `oneshot` on the critical chain, which needs both of its instances and takes 6.5 s, was ready 355 s after its gate opened. That wait was not traced.
An earlier run, from an empty ledger and with instant services, alternated between 8,500 starts a second and none in the same rhythm, and was ended at 85% after 540 s.

**Promises.** With 150 ms of tolerance for the clocks, no start preceded a hard dependency, no budget was exceeded, and none of 3.8M sampled answers listed an unready instance.
But **177 daemons finished their start twice**, in sequence and with no fault injected. That is a lower bound, since an attempt killed before its end left no record. The likely cause was an agent that killed a running program because it was itself late.
Agents also logged 328,775 warnings about damaged state files of the previous boot.

**Clean faults were harmless** once the region served: a power cut of the leader, a partition of a quarter of the machines, ledger disks at 60 operations a second, 10% loss with up to 120 ms of delay everywhere, and a paused host.
Only the affected machines were suspended, and every sampled lookup on the others was fresh.

## One host

2,000 real machines (`lumen generate --scale 0.05 --hard-cycles 0 --seed 78`, durations divided by 12) on an otherwise idle host, with 4 other cores for the ledger nodes.

| cores for the machines | real `serving_seconds` | simulated | suspensions | an instance's lookups, p99 |
| --- | ---: | ---: | ---: | ---: |
| 32, shared with the ledger; another region, divided by 6 | 580 | 574 | Not counted | 0.2 s |
| 16 | 352 | 311 | 476 | 2.0 s |
| 12 | 580 | 311 | 3,523 | 18 s |

Without starvation the control plane costs about 1%. Coordination alone reproduces the collapse, with emulated instances and spare CPUs: while 1% of the agents pause for 2 s each second, and one hangs for 15 s every 6 s, the recovery stands still.
With only the hung agents, 1 lookup of 53,702 failed.

## The schedule

Simulated at full size.

| s | a typical region | short of power | with faults |
| --- | ---: | ---: | ---: |
| `serving_seconds` | 3,235 | 2,609 | 3,774 |
| The tight bound, which is loose here | 2,874 | 1,648 | 2,610 |
| Machines with all instances ready: 50%, 90%, last | 3,077, 3,120, 3,599 | 2,387, 2,907, 3,545 | 3,590, 3,717, 4,117 |
| Instances' time until that 90%: boot, dependency, power, starting | 8%, 85%, 5%, 2% | 14%, 56%, 27%, 3% | 25%, 70%, 4%, 1% |
| The last waited for | Dependencies, power and retries | The site's budget | A quorum on late machines, and retries |
| Alone: exact estimates and equal priorities | 3,211 | 2,602 | 3,768 |
| Alone: free duplicates of stragglers | 3,155 | | 3,597 |
| Alone: `start_watts` declared 1.5 times too high | 3,729 | 3,723 | |
| Alone: 10 changes of a prototype advisor, which keep every edge | 2,196 | 2,199 | 3,118 |
| Those changes, and half of each start prepared | 1,713 | 1,836 | |

**Work on the start order stopped here.** Six variants gained under 1%, and a tighter bound leaves at most 5.6% in the typical region. For the second region no tight bound is known.
The advisor combined the services' critical path with a fluid model of each budget, and chose 50 changes in 2 to 4 minutes on one core.

## A wrong manifest

| error | result |
| --- | --- |
| One undeclared edge closes a cycle (real) | 24 and 42 of 60 services were ready after 200 s, against all in 20 s. Lumen said "is slow", while the process polled discovery for the missing service. |
| 5% of the hard edges are undeclared, with no cycle (simulated) | 1 to 33% later, and priority 0 up to twice as late |
| A database collapses above 4 clients, with a limit of 16 (real) | No progress in 140 s, and `status` advised a higher limit |
| 40 workers share a server that can take 11 (real) | None was ready after 191 s; with a limit, all were in 12 s |
| Watts are wrong by a factor of 1.3 to 2 (simulated) | The site's true draw reached 103 to 109% of its budget in 4 of 6 runs, and 148% with 2,000 machines |
| Both replicas of a shard are dead (real) | Dependents started, and `status` said `SERVING` |

## Size

Real time on 12 shared cores. 1 x is 40,000 machines.

| | 1 x | 5 x | cause |
| --- | ---: | ---: | --- |
| After a gap without a leader: from the quorum to the launch of returned grants | 4 s | 18 to 22 s at 3 x | `applyTermStart` and each observer visit every instance, and `sweepMachines` does not cap demotions |
| That entry blocks the event loop for | 0.9 s | 5.5 to 7.9 s | |
| An agent's resident memory; during a plan change | 62; 87 MiB | 165; 281 MiB | `decodePlan` |
| An agent's CPU time to start | 0.5 s | 1.5 s | The same |
| `lumen apply` that moves 100 instances | 9.7 s | 45 s | `planchange.Prepare` and the activation |
| A node's boot from a snapshot, with 5 nodes on 4 cores | 6.7 s | 31 s | It builds the scheduler twice |
| Heartbeats' share of the leader's loop | 8% | 28% | They would fill it near 700,000 machines |
| `lumen simulate` | 82 s | 694 s | Not profiled |

The leader's loop spends 1.7 to 2.3 µs on a record, 2.2 to 3.5 µs on a grant, and 0.7 to 0.9 µs on a heartbeat.
`ComputeDialDelay` truncates to 0 below 4,000 machines, so 3,900 that boot together open 9,571 connections to the nodes, and 4,000 open 480. After a partition each agent dials all five nodes.
