# 40,000 agents on one host

All runs are real, one each, on 32 cores with 64 GiB. Each agent there has 0.8 ms of CPU time a second, so the host exposes any
feedback from slowness to more work. Forty processes hold 1,000 agents each. They batch their events into 4 KiB writes and flush before
each network write, which keeps the pipe's order causal.

## A storm of dials that sustains itself

An agent whose reply is 1 s late dials 3 relays and then 5 ledger nodes, every second. The handshakes make more replies late.

| step | all at once, no dependencies | realistic boot order, `--speed 5` |
| --- | --- | --- |
| Relays as first written | 841 ready after about a minute; 61% of CPU time in the kernel's search for a source port | |
| A source address per machine; relays admitted first; 4 s between redials of a node (not measured apart) | 4,908 ready after 2 min; `connect` falls from 64% to 7%; 396,000 TCP sockets | |
| One new relay at a time | 79,234 ready after 1 min, then nearly no progress | 34,691 ready at 360 s; 382,000 sockets; 1 violation, whose text was lost when the drill was killed |
| A least interval between dials; no dial of a node while a relay's stream is merely slow; a longer silence timeout | 846,422 ready after 60 s and accelerating; stopped at 56 GiB | 87,660 ready at 360 s and rising; 188,000 sockets, over half of them listeners; 29% idle afterwards |

The first guess, that only the host's shared port range was at fault, was wrong: the storm just became cheaper per dial. The limits of the last row
could keep an agent away for 30 s, and no drill finished with them: the host ran out of memory.

## The roofline

An agent exchanges 2 messages a second for its heartbeat, and about 6 for each start. At the peak of 7,000 starts a second that is 122,000 messages a second, and the relays add up to 64,000.
At 27 µs for a bare TLS frame it would take 5 cores. Measured at the peak: 178,000 messages, 295,000 segments, 62 MB and 1.37M system calls a second, on 21 cores, so 118 µs a message.
No function has more than 7% of that. An idle region takes 7.5 cores. An agent's view has about 60 KB, and each connection up to 40 KB of TLS buffers.

## Removing the feedback

Each row adds to the one above. Other work landed between the builds, as named, so a row's gain is not that of one change alone.

| step | all at once, no dependencies | realistic boot order |
| --- | --- | --- |
| Frames on TLS instead of gRPC; connections outlive their streams; dial delays cut to 4 s; a faster checker | 482,000 ready after 82 s; 530,000 sockets; 22% of CPU time in handshakes and 11% in dials | 49,000 ready at 481 s; host saturated |
| The kernel, not a timer, ends dials and silent streams; delays of 10 and 20 s only for relays that accept connections. Also smaller discovery servers and acknowledgements. | | 124,000 ready at 483 s; handshakes 2%; still saturated, 2,500 suspensions a second, 61 GiB |
| Timeouts grow with the agent's own lateness; deltas are allocated once; no convoy on the event buffer's lock. Also a busy loop removed from discovery. | | **Finished:** 185,000 ready at 473 s, 0 suspensions, 33 GiB, 30% idle |
| No timer resets (`timers.adjust` had 4% of the host, and about 1% since) | **Finished:** 29,400 instances/s; 52,011 suspensions; registered in 28.8 s | |
| `GOMAXPROCS=1` instead of 2 in the agents' processes; the same binary | 59,800 instances/s; 307 suspensions; 14.9 s; 111,000 connections to relays | |
| Timeouts grow with slow replies; the best relay has a head start at boot. Also requests back off while a reply is late. | 99,400 instances/s; 0 suspensions; 11.3 s | |
| The leader gathers a machine's records before it branches on them (37% of its locked time) | On another host, 3 alternating runs: from 64,100-77,500 to 73,900-101,000, but the host took less CPU time from the faster runs | |

Wrong guesses:

- **That gRPC was the cause.** Without it the storm was as bad, and with the shorter dial delays it was worse. The frames' own gain was not measured.
- **That a timer can tell a dead peer.** In a starved process the 2 s dial timeout fired on connections that the kernel had completed.
- **That only handshakes multiply.** With connections reused, a searching agent still got a delta from each of three relays. Each suspension changed every large service,
  which turned deltas into whole bitmaps: two thirds of all allocation. That made more agents late.

The head start had a bug that only a full-size drill could show, because its delay is 0 in a small region: it also applied to failovers, and a relay's death suspended one healthy machine.
The same run took 13.0 s to elect a leader from a running region's disks. A whole cold start fits in less than the 32 MiB after which a node took a snapshot, so it replayed all of it. With 4 MiB it takes 4.9 s.

## The violations

Overloaded drills reported P1 violations: "started although the ledger has not shown dependency X ready". In each one examined, the agent's own machine had been suspended 7 s or more before the start.

**The hypothesis** was late recording. The monitor raises an event's time to that of its predecessor in the pipe, so a batched start got the time of its flush. Events now keep
that delay, and the checker judges a start and a ledger entry at their own times.

**It was not the explanation.** The next overloaded drill, with true times, had 43 such violations, the first five alike. The agent checked its view once for a list of grants and then launched
them in turn, and each launch could block on the event pipe. Production had the same gap: the supervisor launches one instance at a time and first writes its record, so on a slow
disk the last of a machine's 50 starts came long after its check. Each launch now repeats the check as its last step, and returns the grant if the view has expired or the gate has closed.
A [pause between that step and the `fork`](launch-latency.md#a-pause-before-the-fork) remains possible. A later full-size drill that was as overloaded, with 171,865 suspensions, had no violation.

`benchmarks/region/stall-agents.sh` stops 40 agents four times for 13 s, without telling the checker. It gave one violation in each of 3 of 14 runs. Twelve of those timed the last check and the start: in the
one with a violation, that same instance had 13.0 s between them. So the remaining gap is real, and no check can close it; a drill's own pauses are recorded, and the checker allows for them.
The script did not reproduce the larger symptom: 6 runs of builds without the last check had no violation. The evidence for the cause is therefore the full-size runs and the code.

**The pipe filled** because its reader also ran the checker, which visited up to `min_ready` instances of each dependency at each start: tens of thousands. The checker now caches
each gate and runs behind a queue. It still fell 18 s behind, with 62% of its time in a sorted slice of warmups. With a heap it is at most 0.12 s behind.

## Six runs without a result

The script that compares runs with and without viewers interrupts a drill once it serves. Its small trial regions had completed before that, so the path was untested, and
it read the interrupted drill's error object instead of its partial result. Only wall times and the viewers' latencies remain of six full-size runs.

## Open

- [Launch latency](launch-latency.md) misses its target.
- An agent follows the whole bitmap of a dependency with machine scope, of which it needs one bit.

## Relays and followed services

[The comparison](../docs/performance.md#the-full-size-drill) at 4,000 machines gives relays 2.5 times the throughput at a seventh of the
leader's CPU time. The direct runs were paced by the admission of 500 connections a second, which also keeps their acknowledgements short. Following
all services made no difference beyond noise in a burst of 4 s. In a long recovery, following all services triples the bytes and adds 250 KB to each agent, so agents follow only what is asked for.

## The cost of the untidy recovery

With the fixes for hangs, replacements and views from followers, a full-size drill of `04afd8a` served 1.8% later in the median, took 60% more CPU time (11,607 to 12,868 s against 7,171 to 10,116), and once suspended 2,549 healthy machines.
The simulation is unchanged, so the delay is probably that of the saturated host. The followers' 125 s more each explain a ninth of the added time, and the leader saves 260 s.

| guess | check | result |
| --- | --- | --- |
| The poll after reboots | It is off from 5,000 machines. | Wrong |
| More messages for each agent | 10,000 machines on 8 cores, with `--empty-ledger --speed 12`: 26 to 27 s for each 1,000 agents in both builds | Not at that size |
| The new streams | The storm's 40,000 agents and their load take 18 to 21 cores, against 26 to 28. | Unlikely |

In the second check an embedded agent held 160 KB more, which was not traced. The untimed first start is also about 2 minutes longer, and that check skipped it.

In the drill with dead machines and preparations the host's load reached 76 at `a6c9206`. It suspended healthy machines 115,473 times, and settled after 2,274 s against a simulated 1,985. The leader once transferred its office to a follower that reached 39,875 machines against its 39,377. Both counts include the dead machines of a reached relay group.

### The profile at full size

One run of `e2e6dc5` and one of the first release, on the same host, with the CPU time of each process sampled every 10 s. After the boot the two differed by about a tenth. The loss was in the boot and the first start, where the host has no reserve.

| | first release | `e2e6dc5` |
| --- | ---: | ---: |
| The untimed first start, s | 38 | 63 |
| Late in the boot: the agents' user time; each follower's, cores | 11.0; 0.4 | 16.8; 1.1 |
| Loopback traffic 10 s later, MB/s | 201 | 464 |
| The agents' resident memory, GiB | 27 | 38 |
| Lists of changes that one process of 1,000 agents had allocated, MB | 245 | 730 |

**One cause was a constant.** With packed deltas a change takes one byte, so a service's log had been lengthened from 2 to 6 changes for each word of its bitmap. Relays used the same log for agents, whose deltas are not packed.
A late agent then got up to 18 bytes of varints in place of 8 bytes to copy, which made it later. Only services of tens of thousands of instances reach that length, so the check with 10,000 machines missed it.
Memory mattered too: the first touch of a page is slow on these virtual machines, and took 14% to 19% of the CPU time while the heaps grew.

`72d2a0f` restores the limit for agents. It also allocates a view's bitmaps as one array, a log only for a service that needs one, and the DNS buffers (20 KB and two goroutines) only at the first query. These were not measured apart.
A flat region of 12,000 machines on 8 cores, which overloads every build, then took 47 s from the first grant to the last acknowledgement, against 124 s for `e2e6dc5` and 49 s for the first release. Another drill overlapped the end of the run of `e2e6dc5`.

### The storm of dials returns

To survive [a full link with a failed relay](heartbeat-paths.md), `9909c5d` stopped an agent's timeouts from growing with slow replies, dialed both other candidates at once, and opened standby connections.
The full-size flat region then took 30 to 38 s against the first release's 10 to 21 s, with 908 to 3,227 suspensions against 0 to 351.
It reproduced with 8,000 machines on 8 cores, once the delays per machine were multiplied by 5 to equal those of the full size. Each figure is one run.

| variant | seconds | suspensions | TCP connections opened, thousands |
| --- | --- | --- | --- |
| As in `9909c5d` | 21, 10, 24 | 1,804, 147, 2,900 | 31 to 34 |
| No standby connections | 19 | 2,220 | 31 |
| Dials in turn | 11 | 79 | 30 |
| Timeouts grow with replies | 5 | 0 | 17 |
| All three, as before `9909c5d` | 7, 5 | 0, 0 | 15 to 16 |
| The same, with views from the leader | 7 | 1 | 17 |
| Timeouts grow with replies, up to 8 times the timers' lateness | 14, 7 | 1,505, 0 | 23 to 29 |
| The same, and dials in turn | 7, 6 | 0, 0 | 19 |
| The former rules only while timers are 50 ms late | 19, 20 | 2,358, 2,807 | 32 to 33 |
| The same, and for an agent's first 10 heartbeats (chosen) | 6, 6 | 0, 0 | 15 to 16 |

The guess that late timers reveal an overload in time was wrong: the extra dials follow the first slow reply, before there is a useful sample. The chosen rule keeps the behavior on full links for every agent that has run for 10 s.

One thread for each process of agents was tried for the boot of the drill with dead machines, at `02d6fb3`. It suspended 6,732 machines, against 1,720 with two threads.

### What remains

[At full size](../docs/performance.md#the-full-size-drill), `478b6da` takes 18 s for the flat region, and its one whole recovery has a p99 of 161 ms from commit to launch, against 289 to 1,071 ms for `04afd8a`.
That run took 9,040 s of CPU time. **The first start is still about three times as long as the first release's, and the flat region still suspends healthy machines.** Neither was profiled on this build.
Both overload the host for more than an agent's first 10 heartbeats, so the dials are the first suspect.

The boot of the drill with dead machines still saturates the host: its first 100 s suspended 1,232 machines with the changes of `72d2a0f`. The host of the one attempt at the whole drill failed, for an unknown reason, and left no result.

At `daab0e8` the drill with dead machines settled in 1,981 s, with 953 suspensions of healthy machines (one run, on 32 cores).

### On a host that the boot saturates

At `a2de3596` the drill with dead machines [never recovered](bugs/drill-fallback-floods-the-ledger.md). Each row is one untimed first start on one host, about 50 s after the agents began.

| variant | TCP sockets, thousands | suspensions |
| --- | ---: | ---: |
| `fef1084`, two runs | 372, 367 | 5,012, 12,923 |
| The fallback waits, and silence is unbounded, after two late timers | 556 | 56,397 |
| The same, with the largest slack | 511 | 31,190 |
| The same as the second after one late timer, and no early forwarding of late heartbeats | 544 | 45,451 |
| The last, and the fallback always waits | 372 | 7,176 |
| Only that the fallback waits after a late timer or a slow reply (chosen) | 374 | 13,424 |

With the chosen rule the whole drill finished, but suspended healthy machines 124,989 times. That state sustains itself: every agent has streams to three relays, and each suspension enlarges the deltas.
It ended with the leader's kill, after which no machine was suspended and the sockets fell to 208,000.

### Postponed suspensions

A rule that waits for false suspensions cannot prevent the first thousands. Gaps of 1.5 s between heartbeats precede those of 4 s by several seconds, so the leader counts those instead. Each row is one run, on one host.

| when a suspension waits 10 s | suspensions in the first start | its duration, s | suspensions in the recovery |
| --- | ---: | ---: | ---: |
| Never | 23,484 | about 140 | not run |
| After 200 gaps of 2 s within 4 s | 0 | about 55 | 1 in its first 310 s |
| After gaps of 1.5 s in most relay groups, if the silence began later | 218 | about 70 | 1 |

The second rule would let one relay's death, or one lossy group, make the whole region's lookups wait. The suspensions of the third came at the onset, so `f61191f0` dates an overload from the beginning of the window that detects it.
One whole drill of `71554c17`, on another host, then suspended no machine in either start.
