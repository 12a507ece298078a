# Full links, and distributing the ready set

**The questions for many machines.** One host has no link per ledger node, and the agents of the full storm need more than 32 cores. What does the leader itself send,
does the storm at 5 times the region pass with a leader kill, and what caused the elections at that size? The smallest cluster has five hosts for the nodes and ten for the machines.

**Problem.** In the first release the leader sent every change of the ready set to every relay, on the connections that carried the heartbeats.
A heartbeat counted only if its machine's view was recent, so [a full link suspended healthy machines](overload.md).

Unless marked as simulated, all runs are real, on AMD EPYC virtual machines. [Performance](../docs/performance.md#the-storm) has the final figures, and [results.csv](../benchmarks/storm/results.csv) each of their storms with a result.
The builds were those of the named commits before they were rebased onto other work. The first release ran with the present load test compiled into it, and with a log line for stalls of its Raft loop.

## The roofline

A delta of t seconds marks a fraction t/60 of the instances, at random, which takes log2(60/t) + 1.44 bits per change.

| | changes/s | relays | bits per change | all deltas, Mbit/s |
| --- | ---: | ---: | ---: | ---: |
| Full size, every 250 ms | 35,000 | 320 | 9.3 | 105 |
| Full size, every second | 35,000 | 320 | 7.3 | 82 |
| 5 times, every second | 175,000 | 1,600 | 7.3 | 2,050 |

So no encoding brings a leader that sends deltas to the target of 36 Mbit/s. Without deltas it needs about 13: 10 bytes per record to each of four followers, and 6 per acknowledgement.
It sends 26, with the headers of 8,000 replies a second. At 5 times a follower sends about 1.6 times its share of the roofline.
**The followers' traffic still grows with the square of the region.** A second tier of relays would end that, and was not built.

## The options

The options were switches in a temporary build of `525daa8`, so all have packed deltas and the new rule of liveness. The code of the second is also in `30fda54`.
The storm has 10,000 machines on one shared link of 20 Mbit/s, and the recovery is that of `benchmarks/storm/recovery.py`. One run each, with seed 1511.

| deltas come from | storm: suspensions | its acknowledgement p99, ms | recovery: healthy machines suspended | its acknowledgement p99, ms | the leader sent, MB |
| --- | ---: | ---: | ---: | ---: | ---: |
| The leader, every 250 ms | 0 | 1,236 | 3 | 861 | 72.5 |
| The leader, every second | 0 | 484 | 5 | 846 | 72.5 |
| Followers, every 250 ms (chosen) | 0 | 900 | 0 | 667 | 62.8 |
| The same, and relays hold back no repeated report | 0 | 1,009 | | | |

Where all traffic shares one link, coarser deltas win, because followers only move the bytes. Followers were chosen because only they can meet the leader's target, and above 50,000 machines the two are combined.
In a recovery of this size the options differ no more than runs do: most of the leader's bytes are Raft, and another run of the chosen one sent 48.3 MB. They were not compared on separate hosts.
Relays that follow only what their agents need were not built: a group has 6,500 instances, and 1% of the services hold 78% of the changes.

## Five times the region

Each row has a leader kill, and 840M lookups.

| build | acknowledgement, median and p99, s | stale answers | last returned grant, s |
| --- | --- | ---: | ---: |
| `927e00d`, 10 hosts of machines | The hosts saturated, healthy machines were suspended, and a worker ended, apparently for lack of memory. | | |
| `e49fbb3`, 20 hosts: one ledger index for each batch of a relay's change log | 2.2, 9.6 | 82,737,495 | 10.9 |
| `de07d8c`, 21 hosts: an even spread over the followers, parallel decoding, fewer snapshots | 1.2, 4.4 | 935,492 | 6.6 |
| | 0.38, 2.2 | 2,531 | 4.4 |
| `428b2d3`: larger batches, earlier hearing, and ledger hosts chosen for little steal | 0.18 to 0.25, 1.6 to 2.7 | 0, 6,359, 0 | 4.1 to 5.3 |

Each run costs about 10 core-hours, so the changes of one row were not measured alone.

- **The guess that the network was still the limit was wrong.** The leader's event loop took 25 s of CPU time in 30 s, and batches at their limit of 50,000 states held it near the offered rate, so it could not catch up.
- Each relay took the first usable node after a random one. The follower after the leader thus had 40% of the relays.
- A grant that was returned at the kill took 1.05 s even with 20 machines. A heartbeat that arrived while its report was in flight was dropped, and the machine stayed unheard until the next. With that fixed (`7a30e63`), the same run took 0.53 s.
- A follower's event loop is now the busiest, at 52 to 54 s in 60, of which applying takes 20 to 21. The rest is mostly deltas, as in the earlier profiles: with more entries, fewer relays share one. That is the next thing to shorten.

### Cheaper deltas and confirmations

A storm of 120,000 machines at the same rate, without lookups, fits one 32-core host. Its profile, and the leader's log of each entry in a real storm, led to these changes.

| cost before | change |
| --- | --- |
| A follower built and packed a delta for nearly every probe, because each grant advances its view. | A reply without assignments may reuse a delta of the last 100 ms that begins a little earlier (`72d2a0f`). The event loops of that smaller storm were then 65% busy. |
| Sorting took 65% of the packing. | Changes are marked in a bitmap (`02d6fb3`). |
| Relays spent 11% of their time on varints, and 15% on growing slices, mostly their logs. | One byte for each change, and logs that are compacted in place (`02d6fb3`). |
| The three entries that confirmed 198,000 machines took 575, 510 and 210 ms to apply. Their reports explain about 0.45 s of that. | The instances of confirmed machines are counted on several cores (`478b6da`). |

**The guess that the deltas delayed the grants was wrong.** With the first three changes (`3aa13be`), one storm still launched its first returned grant after 2.6 s, and had 70 stale answers.
The election took 0.35 s, the term's first two entries 0.5 s, and those three entries 1.7 s. A returned grant needs three entries in turn: its report, a new generation and the wave.

**The fourth change did not close the gap either.** At `00e2990`, on other hosts, those entries took 410, 456 and 172 ms, and the first grant 3.0 s. One node lost 25% of its CPU time to steal, and commits took up to 0.5 s.
So counting was only a part of a confirmation's cost, and the rest was not profiled. The series was ended after that run. Not built: a wave in the same entry as its generation, and returned grants ahead of the backlog of ready records.

**The storm at 500 Mbit/s with lookups** lacked CPU time, not bandwidth. On its 8-core host no core was idle, 30 to 46 threads were runnable, and the queue dropped no packet at 274 Mbit/s.
The same changes took its suspensions on such a host from 11,272 to 49,731 down to 87, in one run.

## Elections

**At 5 times.** The first release's 22 terms in the storm came with a saturated link at the leader, which Raft shared with deltas of twice its capacity. Its 2 terms at a tenth of the rate were not reproduced.
Two causes are possible, and both are gone from the runs with a kill: its Raft loop waited for each sync beside a large snapshot, and without reachable witnesses one node's stall of 2 s deposed the leader.
Of the six runs above with a result, five had only the kill's term. One had a second, without a logged transfer or step-down, so probably a split vote. It was the last build's run with stale answers.
In the run with saturated hosts a leader transferred its office because a follower heard 198,000 machines against its 196,500.

**Longer ticks on full links.** No read rests on a lease, so the length of a tick cannot affect safety. `TestFailoverTimes` and `TestFullLinksCauseNoElection` in `consensus` simulate 90 ms each way and 10% of retransmissions:

| longest tick | runs of 30 s with an election, of 10 | failover of 41: median, 90th percentile, maximum, s |
| --- | ---: | --- |
| 50 ms, fixed | 1 | 2.8, 5.3, 8.2 |
| 100 ms (chosen) | 0 | 3.2, 4.1, 5.2 |
| 150 ms (`e44273a`) | 0 | 3.7, 5.7, 9.5 |

The first version assumed that 150 ms kept a failover below the machine timeout, and overlooked the election's own round trips. Beyond 4 s a new leader suspends all machines until it has heard them, and lookups wait.

**A closed stream** shortens the election timeout. The simulated median failover is 614 ms after a silent crash, and 281 ms after a process has ended. The load test's kill closes streams, so its figures do not hold for a loss of power.

## Full links in a recovery

The first version of the script queued packets at their sender. The kernel then throttles local senders, so the links were full with a loss of under 0.3%. Queued on arrival, as in a switch, they lose 6% at 20 Mbit/s and 8% at 10.
At 6% one run suspended nobody. **At 8% two of three runs suspended 1 and 3 healthy machines, and the first release none.** The cause was [found later](heartbeat-paths.md#packet-loss).
The slowest acknowledgements took 2.3 to 2.8 s, and a heartbeat that is 3 s late suspends its machine, so TCP's retransmissions on two hops are the likely one.
The comparison favors the first release: its drill sends Raft from an address that bypasses the leader's link, and sets no TCP user timeout. Heartbeats in datagrams would not wait for retransmissions, and were not built.
An earlier run with 4,000 machines suspended 288, while the script's polling and the flows saturated the host's CPUs.

An independent check let only marked packets reach a relay, and its machine was suspended. Handshakes were not marked, and a view from the leader took the mark off the heartbeats' connection. `927e00d` marks both.

## Less mechanism: missed

| | first release | `f85be2f` |
| --- | ---: | ---: |
| Named numeric constants in `feed`, `link`, `relay`, `transport`, `readyset`, the agent's core, and the node's liveness, lag, replica, source and polling | 64 | 79 |
| Backoffs for requests, reports, deltas and dials | One each, and none for reports | 1, `feed.Backoff` |
| Estimators of lateness | 4 | 5 |
| The dial policy and link bandwidth are in the seeded simulation | No | Yes |

The estimators are a stream's round trip, the selector's slack, a relay's commit delay, the leader's lag and Raft's round trip. The view stream, held reports, polls and the transfer of leadership added constants.
The slack and the lag were not merged, because the lag [must not decay gradually](overload.md#postponing-suspensions-without-weakening-p5) and the slack does. [They were merged later.](heartbeat-paths.md#less-mechanism)
