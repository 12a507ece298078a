# Judging growth over many power cuts

The problem: show that a cluster can lose power again and again without using more memory, disk space, descriptors or time.
No other test keeps one set of data directories through more than a few cuts. [Testing](../docs/testing.md#soak) has the method and the present result.

## Decisions

| question | options | choice |
| --- | --- | --- |
| Which recovery is timed? | With faults, the first 17 took 6.1 to 16.8 s, mostly decided by the draw. Without, they took about 4 to 5 s. | Two cuts in each cycle: one disturbed, one timed. |
| Where can memory leak? | A power cut ends every process, so a leak per registration or plan would never show. | A second series, in which the nodes, the relays and a quarter of the agents are only paused and isolated. |
| One series for each host? | A leader has about 240 goroutines and a follower 60, and leadership moves. | The mean and the maximum over the hosts of a role. |
| A slope, or two medians? | One slow cycle on a shared host moves a least-squares slope. This was not tried. | Medians of two windows. |
| One figure for the disk? | A small directory that grows hides in a larger total. | `raft/`, `recording/` and the rest, and the number of files. |

## What it found

| | observation | cause | result |
| --- | --- | --- | --- |
| 1 | 729 state files for 311 instances after 17 cycles | An agent never deleted those of an earlier boot. | Fixed |
| 2 | `recording/` gained 4 files and 13 KiB a cycle. | Its only limit was 256 MiB, which is about 80,000 segments of a small region. | Fixed: at most 16 recoveries and 256 segments. |
| 3 | It still rose from 105 to 152 KiB, with a constant number of files. | Each segment holds the plan with its removed rows. With two alternating manifests (`-manifests 2 -machines 8`) the two medians were 56 and 53 KiB. | Fixed: rows are [reclaimed](reclaimed-rows.md). |
| 4 | On nodes that stay up it rose linearly, from 25 to 1,057 KiB and from 22 to 106 files. | They see one endless recovery, and each plan begins a segment. | Fixed: a recovery keeps 24 segments, so the report of a night with more moves has a gap. Their size still rose, in a later run from 196 to 234 KiB, which failed the rule: each checkpoint repeated all events. With the last 32, the same seed gave 189 and 192. |
| 5 | An agent that never reboots went from 20 to 53 files. | The state file of a removed instance stays until the next boot. | Fixed: it is deleted when the row is reused. |
| 6 | `raft/` gains 1 to 2.5 KiB a cycle, which is inside the rule's tolerance. | With alternating manifests it is still 1 KiB, so probably the event list and the plan history in the snapshot. | They end at 10,000 events and 1,000 versions. |
| 7 | Two P3 violations for a fake that its agent had stopped and reaped | The drill confirmed an exit by the PID alone. Its reuse is inferred: PIDs wrapped about every 58 s on that host, and the fake was 60 s old. | Fixed: the drill also compares the start time. |
| 8 | The largest surviving node's memory rose by 1.8 and 1.9 MiB between the windows of two runs, inside the rule. | Not identified. The state grows by far less; Pebble's memory table of up to 32 MiB is a candidate. | Open. A longer run would show whether it ends. |
| 9 | Each node gained 7 MiB when it first led a plan change, inside the rule. | A build kept four compressors for the plan's tables. | Fixed: they last for one encoding. |

The rule can fail. A build that leaked at each plan change (one descriptor and 256 KiB in a node, one goroutine in an agent) had all three reported after 37 cycles.

## Wrong guesses

- The first sampler skipped the supervisor's whole directory as the instances' own data, and so missed finding 1. A listing of one machine's files showed it.
- The mean number of goroutines on surviving nodes rose from 165 to 213 in 10 cycles, which looked like a leak. It was one step for each node: a former leader keeps its
  connections to the 15 witness candidates, about 110 goroutines and 10 descriptors. That series now lets every node lead before its first cycle.

## The figures of two runs

Real, at commit `fbd2354`; one run of each, sharing an 8-core AMD EPYC virtual machine. Each cell has the two medians, of the largest value among the hosts. No series grows.

| | `-seed 31` | `-seed 32 -survivors` |
| --- | ---: | ---: |
| Power cuts; further faults; plan changes | 100; 150; 85 | 100; 150; 83 |
| Events checked; violations | 514,532; 0 | 377,433; 0 |
| Recovery, s | 3.7, 3.6 | 2.7, 2.6 |
| Node: anonymous memory, MiB | 12.3, 12.5 | 19.7, 20.3 |
| Node: descriptors | 60, 61 | 62, 64 |
| Node: `raft/`, KiB | 84, 103 | 227, 264 |
| Node: `recording/`, KiB | 104, 121 | 191, 197 |
| Node: files | 48, 50 | 47, 47 |
| Agent: anonymous memory, MiB | 7.9, 7.9 | 10.7, 11.1 |
| Agent: descriptors | 54, 55 | 58, 58 |
| Agent: files | 35, 35 | 40, 40 |

`raft/` rises within the tolerance: snapshots hold the events and the plan history, which end at 10,000 and 1,000 entries.
