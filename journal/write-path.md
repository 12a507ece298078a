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

[A second batch in flight](one-batch-in-flight.md) gained nothing. The next step would be to apply one entry on several cores, by running the scheduler
and the other observers beside each other or by dividing the instances. It was not built: a recovery needs 35,000 records/s at its worst.

## Retries that grew with the delay

A relay sent up to 100 requests a second however late the replies were, each with all that was unacknowledged. The interval now doubles while an echo is
missing. Its gain was not measured alone, and it did not end [the overload](bench.md#the-full-storm) that prompted it.

A leader that has not run for half of `--machine-timeout` only reads heartbeats for 500 ms. It used to take its own stall for the silence of every machine.
