# Back-pressure on launches

**Problem.** A wave gives each machine up to `max_starts` grants at once, and its agent launched them all. Where machines share cores, the launches delayed heartbeats and lookups by seconds.

All figures are real, from `benchmarks/fleet/run.py --divisor 12` on virtual machines with 32 AMD EPYC cores. Each is one run.

## The `oneshot` that waited 355 s

That run of `b72c9077` kept no record of returned grants. I reproduced the wait with that build, a log line for each ended launch, and 500 machines on 3 cores of a loaded host.

- Of 33,323 launches that ended without a process, 31,460 met a stale view or a closed gate at their last check, and 1,863 an `execve` that outlasted it.
- One `oneshot` instance was granted four times, and ran 208 s after the first. Three launches ended at that check, after 2 to 6 s each. Two of the next grants took 73 and 125 s.
- My guess was the wrapper's loop, which repeats an `execve` whose permit has expired. It repeated 82 times in all, and at most 4 times for one instance.

So a launch that took longer than the gaps between the leader's postponements was returned, and then competed for a machine that bulk starts kept full. A service that needs all of its instances waits for the least lucky.
[Suspensions that are not postponed, and kept grants](late-agents.md), remove the first cause. The order below removes the second within a machine.

## The rule

The agent spaces its launches by 32 times the lateness of its own timers, at most 4 s. A start of a small service goes first, and may exceed that rate by 4 launches. A waiting bulk start still gets one launch in each such burst, since crash loops starved it in the first version.
While the queue would take over a second, heartbeats say so, and the leader adds no start of a bulk service there. The grants wait in `agent.Core`, so stops, holds and the gate apply to them as to any other.

500 machines on 3 cores, seed 78, six fleets at once; the simulation takes 283.6 s.

| bound | `serving_seconds` | suspensions | one instance's lookups, p99 | gate to first launch without a limit, p50 |
| --- | ---: | ---: | ---: | ---: |
| None | 298.4 | 52 | 0.41 s | 0.26 s |
| Fixed: a launch each 300 ms | 302.2 | 146 | 0.49 s | 0.24 s |
| 8 times the lateness | 297.4 | 32 | 0.34 s | 0.24 s |
| 32 times the lateness (chosen) | 299.5 | 23 | 0.26 s | 0.15 s |

With 250 machines on 4 cores, the density of the full fleet, neither had a suspension: 363.2 s without a bound and 366.8 s with it, against 363.4 s simulated.
**The bound gains latency, not time.** The recovery's time follows the CPU time of a launch.

| tried or considered | outcome |
| --- | --- |
| At most 1 s between launches, and 1 ms after the first | 130 suspensions with and without it. 167 machines that each launch once a second for 8 ms still saturate a core, and a whole wave had begun before any timer was late. |
| The duration of the last launch as the signal | Not built. A cold disk also makes launches slow, and spacing them would not help. |
| `/proc/pressure/cpu` | Not built. It is high whenever instances use the CPUs, also beside an agent that has priority and suffers nothing. |
| A bound only at the leader | Not built. Its signal takes a heartbeat, and a burst is over by then. |

## The Go runtime

In a profile of saturated agents, the runtime's monitor, its search for work and the collector took 30% of the cores, and launches 20%.

| setting, each added to the last | agents' CPU seconds, 500 machines |
| --- | ---: |
| `GOGC=10`, `GOMAXPROCS=2` | 284.5 |
| `GOGC=100` | 259.0 |
| `GOMAXPROCS=1` | 221.4 |

Neither suits every agent: a large plan would double its memory, and lookups would have one core. `tuneRuntime` therefore allows 3 MiB of garbage or a tenth of the heap, and uses more processors only above 30% of a core.
With 2,000 machines, it and the bound together took the agents from 1,405 to 1,099 CPU seconds.

## What stands in the way

At 167 machines for each core, 28 to 1,400 suspensions remain in a run of 2,000. A trace of the leader's sweeps shows them in three bursts of about 10 s. Each begins with whole relay groups whose views lag by seconds while their heartbeats still arrive.
So the relays are probably starved first: each gets the share of one agent. The lateness of timers understates the queue, because the kernel prefers a thread that wakes.
In the first burst machines are still booting, and each late one holds the watermark for 4 s. That delays the critical chain by 6 to 14 s, which is most of the gap to the simulation.
Untried: `--agent-nice -20`, and a longer interval on a machine that relays.
