# From a ready dependency to a launch

The target is 100 ms at p99 in the full-size drill; it was 470 ms. All runs are real, on 32-core virtual machines: `deep-graph`, where no budget binds,
at `--speed 5` from an empty ledger, for the first 1,100 s, with about 780,000 measured launches. A temporary patch wrote the time of each hop.

## Hops

| median and p99, ms | run 1 | run 2 |
| --- | --- | --- |
| The process is ready, to its agent's report | 0, 13 | 0, 0 |
| Agent, relay, batch and commit | 8, 214 | 3, 30 |
| The wait for a pass; choosing, committing and applying the wave | 25, 162 | 23, 119 |
| Feed, relay and agent | 35, 312 | 19, 103 |
| The grant's arrival to the launch (inline: no record and no fork) | 0, 1 | 0, 0 |
| All, where a gate releases under 100 instances | 28, 324 | 20, 91 |
| 100 to 1,000 | 28, 193 | 21, 60 |
| 5,000 to 20,000, which is half of all launches | 94, 378 | 55, 133 |
| Over 20,000: four gates, 13% of all launches | 190, 750 | 101, 247 |

## The floor

A small wave needs two commits and four network hops: about 10 ms. But the p99 is decided by one gate, which releases 40,829 instances on 39,441 machines.
The leader spends 1.5 to 2.5 µs on each grant before it can send any, so 60 to 100 ms. A bare TLS frame costs 27 µs, so on 32 idle cores the
delivery takes at least 33 ms, and about 120 ms as measured. The floor of this design on one host is thus about 100 ms. Separate machines would remove most of the delivery;
that is an inference. The rest needs a wave that is chosen and applied in parallel.

## Runs

"Steal" is the share of CPU time that the hypervisor withheld, in intervals of 12 s. It moves the tail more than any change after run 2, so these rows do not rank the changes.

| run | adds | steal | median | p99 | p99.9 | a service's first launch: median | lookups over 500 ms |
| --- | --- | --- | ---: | ---: | ---: | ---: | ---: |
| 1 | | 0 to 4% | 76 | 470 | 858 | 24 | 6 |
| 2 | Raw system calls, huge pages, no timer reset, early collection, a pipe that is read once per ms | 0 | 47 | 207 | 293 | 18 | 0 |
| 3 | No acknowledgement of a grant | 1 to 15% | 60 | 263 | 490 | 23 | 0 |
| 4 | A pass 2 ms after an opened gate, not 20; waves of up to 200,000 | 0 to 9% | 62 | 445 | 1,177 | 12 | 16 |
| 5 | The same, with the variants below | about 2% | 53 | 326 | 880 | 11 | 4 |
| 6 | Two threads, waves of doubling size, no early collection | 0 to 17% | 41 | 261 | 396 | 11 | 0 |

Run 5 therefore gave each variant to 5 of the 40 agents' processes, which share the same noise:

| variant | CPU s per process | commit to launch: median, ms | p99 outside large waves | p99 while machines boot |
| --- | --- | ---: | ---: | ---: |
| All changes, two sets | 46 to 49 | 25 and 30 | 23 and 23 | 527 and 209 |
| Ordinary socket calls, which wake the runtime's monitor thread | 50 to 53 | 27 | 24 | 634 |
| No huge pages | 49 to 52 | 28 | 79 | 707 |
| A flush timer that is reset, which scans all timers | 47 to 51 | 26 | 51 | 181 |
| Agents acknowledge each grant | 47 to 50 | 29 | 22 | 287 |
| No early collection | 47 to 48 | 26 | 20 | 485 |
| Two threads (`--two-agent-threads`) | 61 to 63 | 20 | 9 | 87 |

Raw calls and huge pages each save about 6% of the CPU time, the timer 3% and the acknowledgements 2%. Only the second thread clearly shortens the latency. It is a switch,
because the saturated first start had 249 suspensions with it and 19 without, and a flat region did not finish within 50 s.
The earlier pass cut that hop from 14 to 5 ms for gates of 100 to 1,000 instances. Reading the pipe less often cut the drill's own process from 147 to 95 s of CPU time.

## What failed

- **Starting the garbage collection early**, so that no agent assists it (`e59b1c7`, `2ad6bc9`). It was credited with run 2's gain, and the variants show none. Its first version
  ran a first start out of 64 GiB: `runtime.GC` yields after each swept span, so in a busy process the next collection came far too late.
- **Waves of doubling size** from 2,500 (`4cc0d73`), to overlap the leader's work with the delivery. The first launches of the largest gate came after 23 ms instead of 134, but its
  p99 was 308 ms against 344, with the second thread as well. Each further wave waits for the relays' acknowledgements, and repeats their messages.

## Failed lookups

The guess was that all are the intended wait for suspended records. Counted by cause, only 149 of 610 were answered so; 461 had no response within the client's 500 ms.

- **A bug.** An agent's first lookup of a service may wait 3 s for the relay. That wait also applied once the relay had replied that the records are suspended, although the client had asked for 100 ms.
  With the fix, 1,144 of 1,158 failures are the intended wait. The count rose because the four clients no longer spend most of that period blocked.
- **A stalled process.** Of the other 14, 13 came while up to 1,300 machines a second booted on the one host, and 1 during a plan change. None came at the kill of a relay or of the leader.

## A pause before the fork

The last gate check preceded several file system calls, and now directly precedes the fork. No check in the agent can close the rest. Options:

| option | why not |
| --- | --- |
| A launcher process checks a deadline, then calls `execve` | Every launch would start the Go runtime, under the service's user, limits and environment: new ways to fail, and a frozen cgroup still passes. |
| A kernel timer kills an agent that is paused in the window | A slow `execve` would kill it too. |
| Check again after every fork | A pause after a timely fork would kill a good process. |

The agent instead compares the check's time with the process's start time in `/proc`, and kills a process that forked late behind a closed gate. None of the others was built.
