# An overloaded leader

**Problem.** In [the first full storm](bench.md#the-full-storm) the leader suspended nearly every machine, and three minutes later committed one entry in 3 s.
All runs below are real, on AMD EPYC virtual machines.

## Reproducing it

40,000 embedded agents on 16 cores, with tenfold requests and no lookups; one run each, at commit `ff2a11a`.

| the five ledger nodes | result |
| --- | --- |
| On 3 cores | No suspension, but only 506 entries in 60 s, and a p99 of 1.6 s |
| Stopped for 5 s | 49,573 suspensions; recovered, with a p99 of 9.9 s |
| Both, or the same on 2 cores | **No recovery:** 100 s after the pause each entry took 1 to 5 s, and still suspended machines |

**The guess was wrong.** Rebuilding assignments took 1% and 4% of the leader's CPU time in the two profiles. The whole event loop had 11% and 19%,
and ran for a quarter and an eighth of the time. Each of 320 streams took the replica's lock for each request, so the loop queued behind all of them for each step.
Requests meanwhile aged in the sockets, and the leader, which subtracts that age, found their machines silent. It then worked through requests that newer ones had long replaced.
The 500 ms for which a leader read heartbeats after a stall could not empty those sockets.

## Postponing suspensions without weakening P5

A dead machine may stay in answers for `--machine-timeout` plus 5 s. A leader that is behind cannot tell dead from unread, so it can either suspend or stop vouching.
It now does the second: a proof is dated no later than the earliest timeout of a confirmed machine. The bound then holds whatever delays a suspension, and when to suspend is
only a question of availability. Views are normally under 1.5 s old, so a lag of 3 s costs no lookup.

| measure of the lag | |
| --- | --- |
| Each relay's own delay | Rejected: one slow link would make the whole region's lookups wait. |
| The least delay of any stream | Rejected: a new stream's first request has no known delay, and an overload creates new streams. |
| A peak that decays gradually | Rejected: after a pause of 60 s, one dead machine would block lookups for most of another. |
| The median by machine, or the gap between turns, held for 1 s of running time | Chosen. The first version counted silent streams as prompt, so the death of half of a delayed region suspended the rest. A test found that. |

This also closed a gap: a confirmation restarted the timeout even if its heartbeat was old. The timeout now runs from the heartbeat.

## The changes

The first was an inbox: a stream's reader keeps only its newest request, undecoded, and takes no lock of the replica. With it, the lag, one delta in transit and bare probes to followers, the storm passed.
At 5 times the region the network then saturated. Relays poured 300 MB/s of repeated reports into it, because each echo restarted their backoff at 10 ms. Late deltas made
machines look unable to receive, and their suspensions enlarged the deltas. Requests now follow the round trip, which kept the inflow under 190 MB/s, and a backlog excuses an old view.

Each change was then switched on alone, in a temporary build of `6f9a066`. Each row had its own host of 8 cores, with the storm of embedded agents and a pause of 5 s.
The second test ran in a network namespace, with `tc qdisc add dev lo root tbf rate 500mbit burst 1mb latency 50ms`.

| | nodes on 2 cores: suspensions | 500 Mbit/s: suspensions | recovered within 330 s |
| --- | --- | --- | --- |
| `ff2a11a` | 46,017, without recovery | | |
| The inbox, entries of 2,000 suspensions, and unrelated work on applying | 1,375, 875 | 531,574 | No |
| That, and the lag and backlog rules | 0, 0 | 444,966 | No |
| That, and one delta in transit | 2,000, 0 | 278,384 | No |
| That, and requests spaced by the round trip | 0, 0 | 463,862 | No |
| That, and bare probes to followers | 2,000, 1,425 | 198,001 | No |
| All | 0, 0 | 66,939, 73,670 | **After 148 and 154 s** |

"That" is always the second row. On a full link no change suffices alone. The first attempt at the second test showed no recovery at all, because `lumen bench` waited only 30 s for one.

Two smaller gains:

- Encoding one delta again for each relay took 10% of the leader's CPU time in the storm, and 27% at 5 times. It is now encoded once.
- Suspending and confirming 40,000 machines with 2.1M open grants (`BenchmarkMassSuspension` in `server`) fell from 6.9 to 2.6 s of CPU time with prefetching; one run each, on a loaded 2-core machine.

A full link still stalled some streams and not the median, so their machines were suspended. [That needed another design](ready-set-distribution.md), which also removed the backlog rule.

## An idle relay

A relay answers 125 heartbeats a second. At 27 µs for a bare TLS frame, their 250 frames cost at most 0.7% of a core. It took ten times that, because each heartbeat woke a sleeping process and several of its threads.
`SCALE=0.1 benchmarks/lookups/footprint.sh`, twice on each of four hosts of 8 cores per row:

| | % of a core |
| --- | --- |
| `ff2a11a` | 6.0 to 7.3 |
| With the inbox and [raw socket calls](launch-latency.md) | 4.2 to 5.1; 6.2 and 7.1 on a fifth host |
| And heartbeats in four bursts a second (chosen) | 1.8 to 2.9 |
| One burst a second instead, which delays grants longer | 1.7 to 2.7 |
| Four bursts and `GOMAXPROCS=1`, on one host | 1.2, 1.3 |

The last was rejected because it would limit lookups to one core. In a profile of the chosen design, garbage collection and switching threads take about a fifth each. **The target of 1% is missed.**
