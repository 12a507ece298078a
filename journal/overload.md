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
