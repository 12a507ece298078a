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

The first guess, that only the host's shared port range was at fault, was wrong: the storm just became cheaper per dial. The limits have a
price that is not measured. At full size an agent without any relay that loses its leader, or that a node turns away, can wait 30 s to dial again.
The protocol simulation does not cover them, because they are in `link`.

## Open: the first leader fault

The last run was healthy until its `kill_leader` was due. From that second, while the drill asked for the status to find the leader, commits fell
from about 130 a second to 1, with 45% of the host idle. The status visits every instance under the replica's lock, and clients retry after 2 s, so that is
the likely cause; no profile confirms it. The leader then took its own stall for the machines' silence and suspended 37,586.
A status is now reused for 20 times its cost.

After the kill the other nodes waited for every node or a majority of the witnesses, whose agents were starved, and elected a leader only when the
killed node returned. Memory rose from 32 GiB to 60, and a process of agents died by SIGKILL, presumably from the kernel.

The checker then counted 10 violations. The 5 that were kept read like "started although the ledger has not shown dependency dns ready since index 24197".
A process that stalls for seconds between its freshness check and the recorded launch, or between recording and flushing, would give this. So would a real
fault in the check. No history was written.

A second run, with the default policy, the status cache and `--history`, was worse. It was overloaded before any fault: 31,000 instances ready at 612 s, only 161
answered lookups, continual suspensions, and then the kernel killed processes for memory. So it does not test the status cache. Its first five violations
were examined, and look alike:

- The dependency has machine scope, and its ready record was committed before the grant. The rule on the processes' own order did not fire.
- The agent fell silent and its machine was suspended, which is what made the dependency stop counting.
- The start is dated 7 to 9 s later, and is the first event of that agent since the suspension or the grant.

The monitor dates an event no earlier than the one before it in the pipe. With batched events and a full pipe, a launch therefore gets the time of its flush. That
fits all five, and the agent's silence too. It is an inference: the history does not keep the time at which an event was recorded. Keeping it, and finding why the
pipe fills, come next. The 56 later violations, most of them not listed, begin with the killed processes.

## Relays and followed services

[The comparison](../docs/performance.md#the-full-size-drill) at 4,000 machines gives relays 2.5 times the throughput at a seventh of the
leader's CPU time. The direct runs were paced by the admission of 500 connections a second, which also keeps their acknowledgements short. Following
all services made no difference beyond noise in a burst of 4 s. A long recovery, where each agent would receive every change, was not compared.
