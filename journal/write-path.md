# The path of a ready record

**Problem.** Through 4,000 agents Lumen acknowledged about as many records a second as etcd, and at 50,000 a second its p99 was 525 ms.
All runs below are real, on 32-core AMD EPYC virtual machines, and single unless a range is given.

## Acknowledgements carried everything else

An acknowledgement was a new assignment. It listed the machine's open grants, brought the ready set's changes along to the relay and again to the
agent, and had to be acknowledged in turn. So each report cost a scan of 18,000 services on the leader, and three messages on each hop.

That a sequence number is committed stays true at every later index, so it can travel alone, ahead of the view. If it is lost, the next complete update
repeats it. The leader's view now advances only with a proof or an assignment, so relays ask from few indexes and share deltas. An agent sends at most 50 reports a second.

| 4,000 machines | before | after |
| --- | ---: | ---: |
| p99 at 50,000/s | 525 ms | 40 ms |
| A burst offered at 200,000/s | 132,475/s, p99 1,233 ms | 190,853/s, p99 115 ms |

"After" also has frames in place of gRPC, and a cheaper load generator in more processes. These were not measured apart.

A mistake on the way: a relay resends each heartbeat until the leader echoes a later request, and the first small acknowledgements had no echo. Each
request then repeated 250 ms of heartbeats, and decoding took 40% of the leader's CPU time in an overloaded storm.

## Then: cache misses in one thread

The guess was that syncs or messages would be next. But with 2.1M instances the leader stopped at 234,000 records/s, in 39 entries, on one core.
Applying a record touches about 15 arrays at scattered positions, in the ledger, the scheduler, the timeline and the view.

`go test ./internal/server -run '^$' -bench ReadyRecords -benchtime 1x` measures that work, with its own generator:

| 40,000 machines | ns per record |
| --- | ---: |
| Neither | 2,598 |
| Prefetching alone: a short loop loads the rows first, so that the misses overlap | 1,997 |
| Huge pages alone, by `madvise` | 1,845 |
| Both | 1,726 |

The scheduler still misses on rows that were prefetched for a whole entry, and evicted. Prefetching 128 at a time took three alternating runs from
1,566 to 1,732 ns down to 1,297 to 1,375, and gave 296,400 records/s at a p99 of 53 ms and 484,300 at 181 ms.

Before all these, the scheduler's map of unproven starts took a fifth of the time. It is now built only for a service that nears its share.
Huge pages for processes of many agents changed nothing (8.1 cores with and without), so only ledger nodes ask for them.

[A second batch in flight](one-batch-in-flight.md) gained nothing.

## From 0.8 to 1.1 million records a second

The next round began at 731,000 to 825,000 records/s. The leader's event loop was busy for 83% of the time, and the scheduler's observer cost as much as the ledger itself.

Each row is the range of three runs of `lumen bench --machines 2000 --instances 2100000 --rate 1250000 --lookups 0 --copies 1`, which overloads the leader.
The builds had a timer around applying, and differ from the first row in one change.

| build | applying, ns per record | acknowledged, thousands/s | p99, ms | log, MiB |
| --- | ---: | ---: | ---: | ---: |
| Reference, with batches of 200,000 states | 510 to 540 | 1,061 to 1,124 | 328 to 558 | 12 to 17 |
| Without sorting an entry's states by instance | 630 to 660 | 1,027 to 1,066 | 482 to 581 | 12 to 14 |
| Without a second core for the recording and the timeline | 610 to 640 | 1,023 to 1,093 | 422 to 539 | 13 to 16 |
| Without the dense table of the machines' domains | 560 to 580 | 1,083 to 1,125 | 388 to 453 | 14 to 16 |
| Without snapshots | 560 to 570 | 1,108 to 1,127 | 374 to 377 | 16 to 17 |
| Batches of 50,000 states, as before. Kept. | 550 to 570 | 1,083 to 1,150 | 220 to 394 | 10 |
| Repeated states left out of the next batch (two runs, on another host). Kept. | 520 to 530 | 1,134 to 1,150 | 272 to 387 | 9 to 10 |

- **Sorting** is one counting pass over 2,048 ranges of IDs. Each table is then read in ascending order, and a service's rows once per entry.
  It took the place of a layout by machine, which was not built: a machine of a full region reports one or two records at a time, so they would share no cache line.
- **Larger batches were a wrong guess** (`ec1091e`, removed by `5454f7d`). The wait for commits stayed at a fifth of the time with half as many entries.
  And with every machine in every batch, each report repeated the states that were in flight. Leaving those out shrinks such a log by 40%, and gains little at 50,000.
- **Snapshots** every 4 MiB of log cost nothing beyond noise, so they were not compressed.
- **Allocating the columns of reports once** had no gain beyond noise in `BenchmarkReadyRecords`: from 1,249 to 1,524 ns to 1,046 to 1,621.
- **Appending to a service's change log once** per advance of the view was not timed alone. In profiles the view fell from between 0.12 and 0.20 s of a run to about 0.1 s.

A leader's 0.85 µs per record are now 0.2 in the ledger, 0.3 in the scheduler, 0.2 waiting for the commit, and the rest in decoding, encoding and the view.
A second batch in flight could now hide that wait. It was not built again: a recovery needs 35,000 records/s at its worst.

## The flat region: messages, not records

Granting and reporting 2.1M instances at once ran at a tenth of that rate. A wave had at most 20,000 grants, so it gave a machine about one, and each instance paid for its own
messages on both hops. A pass may now go on while it chooses or parks instances. One run each, on one host, whose load fell from run to run:

| steps of a pass | instances/s | the host's CPU time | the leader's | virtual CPUs waited |
| ---: | ---: | ---: | ---: | ---: |
| 20,000 | 62,400 | 1,365 s | 95 s | 61 s |
| 100,000 | 130,600 | 674 s | 49 s | 22 s |
| 400,000 | 157,300 | 595 s | 40 s | 13 s |

The limit is 200,000, because the leader does nothing else for about 1 µs per grant. Most of what remains is the 8 s or more in which one host registers 40,000 agents.

## A node's memory

The leader of the flat region has 380 to 580 MiB of live data, more with more agents that dial it directly. Go's default lets the heap grow to twice that. Most of it has no pointers,
so collections are cheap. Single runs on different hosts:

| heap growth between collections | leader's peak, MiB | followers' |
| ---: | ---: | ---: |
| 100% | 940, 958, 998 | 578 to 744 |
| 50% | 892; on overloaded hosts 1,006 and 1,168 | 522 to 761 |
| 25%, kept | 709 | 465 to 470 |

## Retries that grew with the delay

A relay sent up to 100 requests a second however late the replies were, each with all that was unacknowledged. The interval now doubles while an echo is
missing. Its gain was not measured alone, and it did not end [the overload](bench.md#the-full-storm) that prompted it.

A leader that had not run for half of `--machine-timeout` then only read heartbeats for 500 ms. That [was not enough](overload.md), and has been replaced.

## The flat region under steal

Four runs of builds that differ in the limit of a batch and in the nodes' `GOGC`. The rate followed the CPU time that the hypervisor withheld more than either.

| virtual CPUs waited for the host, s | instances/s | acknowledgement p99, s | slowest registration, s | suspensions of healthy machines | later elections | leader's peak, MiB | `GOGC` |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 7 | 165,900 | 4.6 | 8.6 | 0 | 0 | 892 | 50 |
| 84 | **77,700** | 6.7 | **20.3** | 253 | 0 | **1,168** | 50 |
| 125 | 116,800 | 7.7 | 12.9 | 452 | 0 | 709 | 25 |
| 1,293 | **22,300** | 7.6 | **107** | 41,267 | **1** | 1,006 | 50 |

## The limit of each resource

The next table shows the rate that each resource would allow by itself. The leader's loop sets the limit.

| resource | cost | limit, records/s |
| --- | --- | ---: |
| Disk syncs | Each node syncs once for an entry of up to 50,000 records, and manages over 500 small entries a second. | over 10M |
| Network | A record takes 6 to 10 bytes, to each of 4 followers. The link is assumed to carry 10 Gbit/s. | 30M |
| TLS handshakes | None, because streams stay open. | |
| Messages | At any rate, an agent sends at most 50 reports a second and a relay 100. A report and its reply take about 120 µs of CPU time, counting both ends. | |
| Applying records | A record takes about 0.55 µs on one core of each node, mostly in cache misses. | 1.8M |
| The leader's loop | It applies, encodes and waits for the commit in turn. That takes 0.85 µs per record with 2.1M instances, and 1 µs with 3.75M. | **1.0 to 1.2M** |
