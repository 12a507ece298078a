# Asking 40,000 agents

**Problem.** Only a machine can tell whether its executables exist and its disk is local. `lumen doctor` must ask all of them quickly, and an agent
that nobody asks must cost nothing more: a full-size drill has 40,000 on one host.

| option | cost, by arithmetic from 0.7 ms a handshake and end |
| --- | --- |
| Send the results with heartbeats | Every agent checks periodically, and the answer is as old as that period. |
| The leader calls each agent | 28 CPU seconds on the leader, or 80 s at the pace that leaves it undisturbed |
| **One agent of each relay group calls the others** | About 320 handshakes on the leader, and 90 ms on each delegate, in parallel |

Only the last was built. The leader calls any agent that the delegate has not reached, so a broken delegate causes no false finding. It
calls no silent machine, which would only add a timeout. The price is that an agent now completes a handshake with other agents, for one route, and
that a delegate can misreport its group.

The routes share the listener of membership announcements. The router and the Prometheus registry are built for each request, and metrics are read
from existing state.

Real, on a 2-core machine at a load average of 15, with `lumen drill --services inline --keep`:

| agents | `lumen doctor` |
| --- | --- |
| 300, in 10 processes | 0.99, 0.82 and 0.83 s; all answered |
| 1,000, in one process that was already missing heartbeats | 9.2 to 9.3 s; none answered |

Both runs called a whole group at once. The second showed that failing delegates could leave the leader with 4,096 concurrent handshakes, when
it can least afford them. The limit is now 8 for each of 32 groups, and a survey ends after 30 s.
With 40,000 agents on one 32-core host it takes 6 to 7 s near the end of a recovery, and took 9 to 16 s in an earlier drill ([command timing](command-timing.md)).
