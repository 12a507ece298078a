# Plan changes as differences

## Problem

A change of 100 instances took 7.2 to 10.0 s to be active on every agent, against a target of 2 s. Each host received, decoded and stored the whole plan, of up to 18 MB.
`lumen sync` makes such changes all day. Over a year a node peaked at 1,133 MiB and an agent at 116, and a node's disk use doubled after the first week.

## Roofline

The change itself is about 2 KB. Two commits and six network hops take under 20 ms. A design that visits every row has another floor: one pass over 2.2 million rows of 16 bytes takes 4 ms
in order, and 50 to 100 ms if each row refers to the record of a random machine. The old path had dozens of passes in series, about 70 commits, and two waits for a heartbeat.

## Decisions

| question | chosen | rejected |
| --- | --- | --- |
| What is sent | The difference between the bytes of two encoded plans. The receiver gets the same file as before, under a hash, so decoding, digests and validation are unchanged. | A list of changed rows: it would take milliseconds, but needs a second path to every table of both forms of a plan, and an agent could not serve or store a file that it has to encode itself. |
| How it is computed | `base/bytediff`, of 100 lines | zstd with the old file as its dictionary, which hashes all 18 MB. Not measured. |
| The request | A whole compiled manifest, as before | Edits by name would save about 0.35 s of decoding and matching, for a second API. |
| An agent's disk | The whole plan and up to 31 differences | No file until later: after a power cut 40,000 agents would fetch 18 MB each. For that reason the rename is now synced too. |
| An agent that the change does not concern | It shares the tables of machines and edges, and indexes the instances again. | |
| The next ledger state | Every node derives it while the plan is distributed. | The leader alone, afterwards: relays take their views from followers, which then stalled for the whole rebuild. |
| The next scheduler | In standby it is built after the activation. | Before: 1.2 s or more on the path, for a scheduler that grants nothing. |
| How agents learn of it | A push | The next heartbeat, which had been chosen for drills that put 40,000 agents on one host |

The file had to change little when the plan does:

- Each large table is compressed apart, and the counts of removed rows have left the table of services.
- A row stores its service and index, not its position, which shifted for all later services.
- A removed row keeps its index. They had been numbered by ID, so one more renumbered the others.

100 moves now alter 8.5 to 9.7 KB of 14.4 MB. With the commands the log takes 25 KB, and 4.7 MB for 5% of the instances. The first 16 small changes of a cluster keep the compressed form, whose file is 1.3 MB and whose difference is 0.9 MB.

## Steps

Real, `benchmarks/changes` on 8-core AMD EPYC virtual machines: the three small changes after the first week, in one run of each build. Three nodes and five agents share the cores.

| build | seconds |
| --- | --- |
| Before | 7.2 to 10.0 |
| Differences, pushes, successors on every node, parallel passes. These were not measured apart. | 3.5, 3.7, 4.0 |
| The scheduler is deferred. The benchmark also stopped compiling its next manifest during a small change. | 1.8, 1.9, 2.0 |
| One copy of the ledger for the snapshot, the recording and the scheduler; machines indexed in parallel | 1.8, 1.9, 2.2 |
| Copies overlap with decoding | 1.9, 2.0, 2.2 |
| The node keeps its freed memory for a minute. Not kept: the peak after 14 changes was 884 MiB against 839. | 1.7, 1.8, 2.1 |

The last three are within the noise. Timers in the functions had promised 0.5 s from them. Page faults were a wrong guess too: the same copy took 13 ms or 130 ms, but keeping the memory changed little.

After a year the same change takes 2.3 to 2.6 s, because the IDs of a service are more scattered, or the host was slower; the two were not separated.
What remains is proportional to the region: 0.8 to 1.2 s until the plan is staged, 0.6 to 0.9 s to decode it and derive the state, and 0.2 to 0.4 s for the activation.
A list of changed rows is the design that would remove it.

## An agent's peak

An agent holds two plans from the staging to the activation. After a week each has 14.5 MB of columns, their index, and about 11 MB of machines and services. The heap is 34 MiB with one plan, 59 with a second that shares its tables, and 70 with one that does not.

| option | peak, MiB | outcome |
| --- | --- | --- |
| No copies while it fetches and stores | 103 after a week, as before; a relay 109 instead of 123 | Built. The guess that copies made the peak was wrong. |
| No ordinals on agents | 7 less, computed | The index of a replacement needs them. |
| The staged plan as an overlay, folded in afterwards | About 75, computed | Not built: it misses too, and a change of 5% touches every block. |
| The columns mapped from the file | 55 to 70, computed | Not built: a saturated disk would stall lookups, and a damaged one give wrong answers. |
| Placements only of the services that the agent follows, from its relay | About 55, computed | Not built. It is the way to 64 MiB for agents, and changes discovery. A relay would still miss. |

## A node's disk

Each change began a segment of the recording, with the whole plan, until the 256 MiB were full and the earlier recoveries gone. A large segment that lies in standby and has no start is now removed when the next begins.
A node then holds four copies of the plan: two in the snapshot, `applied-plan.bin` and the open segment. It writes them all at each change.

## Timers

Each activation builds a new scheduler, which at first inherited only the silence of machines. `lumen sync` changes the plan every 30 s, so a longer backoff, `soft_timeout`, overdue time or eviction deadline never expired.
The scheduler now passes on all its timers (`scheduler.Timers`). Those of instances are keyed by grant, which excludes later attempts and reused IDs. The value follows the entries while the scheduler is deferred,
and does not refer to the former one. Times in the ledger's records were rejected: they would double each record of 8 bytes, and the clocks of nodes differ.

## What the tests found

No simulated seed had combined a plan change with standby. The seeds from 25,250,000 now do. Two of the first 1,500 violated P5, and neither because of a plan:

- 25,251,380: commits stalled for 30 s behind a hung witness, while reads went on. A gated instance died, and the call of its restart reported the grant as returned. The leader limits its proofs only for a report that ends a ready record, and had not counted that phase, nor the plain exit of a replacement. Fixed.
- 25,250,482: a new agent without its files adopted a dead gated instance, and ended its machine's suspension before any probe. A real agent probes first; the simulation's model of the driver did not, and now does.

At `fbd2354`, the first 2,000 of these seeds pass, and 1,000 each with plan changes and with reused IDs.

A review of the guard for queued controls found a gap: the node resolved a name and queued the control under two holds of its lock, so an activation could pass between them. It now compares the plan, and the client repeats the request.
