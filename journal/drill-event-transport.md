# How a drill collects events

**Problem.** Thousands of processes record events. The checker needs them in causal order, the breaker model needs them soon,
and any sender can be killed or stopped at any instruction. A lost or reordered event looks like a broken promise.

Only the last option was built. The others were rejected by reasoning, not by measurement.

| option | defect |
| --- | --- |
| A file or socket for each process, merged by time | The merge must wait for the slowest sender, and a stopped one never says that it has nothing. |
| One file with `O_APPEND` | Nothing promises that a killed writer's record is whole, and a torn one corrupts the rest. |
| A ring in shared memory | A sender that is stopped between reserving and filling its slot blocks the reader. |
| One FIFO, messages of at most `PIPE_BUF` | Messages are limited to 4 KiB, so a recorded lookup lists at most 512 instances. |

The kernel writes such a message whole or not at all. Every process sends before it acts, so the order in the pipe is causal
and nothing is sorted. A timestamp that is earlier than its predecessor's is raised to it, which is still a time between the
sender's clock reading and its write.

Failure counts, quorums and inline instances outlive agents, so they are in a shared table. An inline agent that updated the
table and sent the event could be killed between the two. The drill therefore derives the instances' phases from the events.

## What went wrong

- **Ledger nodes starved.** Nodes and agents first had process groups of their own, in the drill's session. On a 2-core machine
  with a load average of 40 from other work, the untimed start of 100 machines and 3,000 fakes went from term 3 to term 9 and
  stalled at 801 instances. Linux's autogroup scheduler divides CPU time between sessions, and each instance has its own. With a
  session for each node and agent, the same start reached 3,000 in about 60 s under similar load. The price is that `nice` does
  not lower a drill's priority against other sessions.
- **A crash loop never ended.** Each new start of a failing real command counted as progress and moved the stall deadline. An
  instance's events now stop counting after three exits beyond the scenario's failures.
- **The stall timeout scaled away.** At `--speed 100`, 2 minutes is 1.2 s, less than the machine timeout. A stall now also needs
  20 s of clock time. This and the crash loop were found by reading, before they failed a run.
