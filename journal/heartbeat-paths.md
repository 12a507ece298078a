# Faults on the path of a heartbeat

**Problem.** [The outside check](independent-check.md#fifth-check-a-committed-harness) found healthy machines suspended (30, 31) and a healthy leader deposed (32). A recovery on full links suspended up to 3 machines at 8% of packet loss, and 409 at 15%.
Unless marked as simulated, runs are real, on 8-core AMD EPYC virtual machines. "Before" is `e2e6dc5`. Some builds were those of the named commits before they were rebased onto other work.

## A leader that is cut off from machines

| option | verdict |
| --- | --- |
| Followers forward heartbeats | Not built. It needs a second path for each machine's liveness, which must exclude machines whose exit reports have not arrived. |
| Transfer before the first suspension | Not built. That is 2.75 s after the cut, and TCP stalls for as long on a lossy link (below). |
| Postpone only the suspensions | Not built. A slow commit could follow the wait, and the bound of 22 s across a failover would grow by 4 s. |
| Propose nothing while a suspension waits for the transfer | Chosen. The wait is at most 4 s, and takes the place of the slow commit of 5 s that the bound already allows. Proofs stop at the machine's timeout as before, so the 9 s hold. |

The leader must notice in time, so a stream now counts for 2 s, not 3. The same wait covers one relay whose connection to the leader stalls.

**The first version (`9909c5d`) made a starved host worse.** It also transferred by the shorter count, and nothing limited successive waits. Since `887b8ad` a transfer needs machines that are silent for 4 s, and a wait in vain is not repeated for 30 s.
A flat drill of 6,000 machines overloads 8 cores in every build. After 45 s on one host, one run for each figure:

| build | instances ready, of 315,000 | leaders |
| --- | --- | --- |
| `c7effc4` | 86,000 | 1 |
| Before | 39,000; 87,000 | 4; 5 |
| The first version | 17,000 | 4 |
| `887b8ad` | 36,000; 95,000 | 2; 2 |

## A full link and a silent relay

The check's guess, handshakes, was only part of the cause. An agent's timeouts grew by four times its round trip, so at 400 ms it began its search 1.6 s later, and then needed 1 s to connect. A slow link should shorten that wait, not lengthen it.

- Only an agent's late timers now lengthen its timeouts, and a failover dials both other candidates at once.
- An agent whose round trips exceed 250 ms connects to them beforehand. They stay idle, so the followers send no more deltas.
  Doing so always would add 80,000 connections at full size, with up to 40 KB at each end, and was not built.
- Idle candidates always stay connected to the ledger nodes (`f463405`), which adds 640 connections to each node. Without that, one of eight recoveries on full links, at 7% of loss, had an election:
  a relay died while the leader's link was full, its successor's dial of the leader timed out after 3 s, and the leader transferred its office.
- A relay follows the leader of a later term at once.

**That late timers show every overload was a wrong guess.** A saturated boot made twice the handshakes. Since `dcc83af` an agent keeps the old rules for its first 10 heartbeats, and while its timers are over 50 ms late.
**In those two states a full link with a silent relay can still suspend it briefly.**

`TestFaultsOnThePathOfHeartbeatsSuspendNoHealthyMachine` simulates five such faults, with standing queues and the delay of handshakes. Four fail before. The fifth, a relay with a full link whose leader pauses, guards the last rule.

## An election when the leader's link fills

The guess was that a follower timed out. In all four reproductions **the leader stepped down first**: the Raft library requires a majority's replies in every period of 0.5 s, and a smoothed round trip had not yet lengthened the ticks.

| `leader_link_bursts`, ten seeds | elections in 150 fills |
| --- | ---: |
| Before | 4 |
| Ticks follow the peak of the round trip | 0 |
| That, and a period of 1 s (chosen) | 0 |

The second change also covers replies that are lost before any late one arrives. A leader that receives nothing now stays for up to 2 s, so its followers shorten their timeouts when it steps down.
A follower still campaigns after 0.5 to 1 s without any message. With 10% of retransmissions from the first packet, the consensus simulation then elects in 1 of 200 seeds, and in 2 before.
A longer timeout would slow every failover after a loss of power, and was not tried.

## Packet loss

The cause is TCP's retransmission timer, which starts above 200 ms and doubles, while a heartbeat may be only 2.75 s late. Relays also spaced their heartbeats by up to 1 s when replies were late, which they no longer do.
A throwaway script on a 2-core machine sent small messages for 90 s through a tunnel with 15% of loss and 40 ms each way. Each cell is the 99th percentile and the maximum of the delay, in seconds:

| socket options | 1 message a second | 4 a second | 20 a second |
| --- | --- | --- | --- |
| BBR, the host's default, with thin linear timeouts | 1.17, 2.8 | 1.25, 3.9 | 0.75, 1.3 |
| Reno | 1.04, 3.1 | 0.91, 1.8 | 1.30, 2.5 |
| BBR, with a timer of at most 1 s | 1.13, 2.6 | 0.97, 2.5 | 0.89, 1.6 |
| BBR, with a timer of 50 ms to 1 s (chosen; Linux 6.15) | 0.80, 2.0 | 0.92, 2.3 | 0.58, 1.2 |

The guess that Reno would end the doubling was not confirmed. No option bounds a stall, so liveness rests on the second paths above. `benchmarks/storm/recovery.py --flows 16`, one run for each figure:

| | loss | healthy machines suspended | acknowledgement p99, s |
| --- | --- | --- | --- |
| `525daa8` | 14% to 15% | 409 | |
| The changes above, with the kernel's default timer | 14% to 19% | 17; 50 | 2.1; 2.2 |
| And the shorter timer | 14% to 18% | 8; 9 | 1.7; 1.6 |
| `--pause 15`, with the default timer | 13% to 14% | 0 | 2.6 |
| `--pause 15`, with the shorter timer | 14% | 0; 0 | 1.2; 1.3 |

The script chooses the relays 2 s after the leader's phase, when agents still use the other candidates. It then fills 37 to 47 links instead of 16, which leaves a group no free path, and the host carries only 4 to 5 Mbit/s on each.
In the three such runs whose logs were kept, every false suspension came within about 5 s of that phase's start. **They remain.**
The script now ignores idle connections when it looks for relays, and limits its flows' send buffers. Neither removed these suspensions.

## Less mechanism

| | `c7effc4` | before | `f463405` |
| --- | ---: | ---: | ---: |
| [Named numeric constants](ready-set-distribution.md#less-mechanism-missed) | 64 | 79 | 63 |
| Estimators of lateness | 4 | 5 | 1, `clock.Lateness` |
| Rules for repeating a request, report, delta or dial | 3 | One type, with a formula and limits at each use | 1, `Backoff.GetInterval` |

The count fell to 56, mostly by deriving equal or similar timeouts from the machine timeout in `feed/timing.go`. The retransmission timer then added 4, and the work on deltas 3. Of the 63, 26 are in `transport`.
The estimator is the leader's former lag: a peak that is held and then dropped. Both it and the backoff run in the seeded simulation. The idle connections of candidates and the socket options do not.
