# Faults that leave a process alive

## Problem

Every fault of the model killed, paused or isolated a whole process, and emulated instances became ready whatever had
happened to their dependencies. Tried from outside with frozen disks and real programs, the product broke promises that 36,000 seeds had passed.
The checker took the ledger's word for when a machine was suspended, so 200 seeds passed with a machine timeout of 20 s.

## A bad disk in a drill

| option | verdict |
| --- | --- |
| `fsfreeze`, loop devices or FUSE | They need root or a mount, and a drill needs neither. Not built. |
| A file system interface in each package | It finds only the accesses that someone has routed through it, and the known faults were accesses that nobody had thought of. Not built. |
| A seccomp filter with a listener | Chosen. It sees every call of the host's processes, instances included, and the production code has no hook. |

The drill answers the calls, not the filtered process: a Go thread cannot be stopped during `vfork`, so a garbage collection during a delayed `execve` would block a listener in the
same process. Each write costs a round trip, so only the hosts that a fault names are filtered. Reads are not intercepted, as on a frozen file system.

## The bound on a dead instance

The checker now dates a death by the process's own event, and allows `machine_timeout` plus 5 s. Two things legitimately restart the leader's timer: a heartbeat that was held on its way, and a
failover. Excusing every fault that overlaps the window would have hidden each finding below. So a held heartbeat excuses only a silence of under one timeout, and a hung disk excuses nothing.

The first guess for a failover was two timeouts: the old leader's, and the contact that a warm start needs. One seed needed 8.2 s, because the old leader
could not commit the suspension and took time to step down. The rule allows 5 s for that.

## Findings

All are simulated.

| finding | fix |
| --- | --- |
| **P5.** Reads need no disk. With a hung or slow one, a leader kept proving views while the report of an exit waited for its commit: without end on 1 node, and for 14 s on 3. | No proof passes one timeout after the last contact before such a report. Suspending the machine was no option, since that needs a commit too. |
| **P5.** The last heartbeat of a dead machine arrived 10 to 12 s late, at a leader that was paused or could not commit. It renewed the machine, which was listed again. | After a silence of over one timeout, heartbeats prove nothing for 0.5 s. If only a slow commit has delayed the suspension, they do not cancel it. |
| **P3.** A launch waited for a hung disk, a forced handover opened the gate, and then both Lumen and the normal scheduler ran the instance. | The last check before a launch includes the gate. |
| Two permanent stalls: no room was made for a dependency beside its crash loop, and a member kept its watts for a quorum that could not fit beside a hung start. | See [blocked starts](blocked-starts.md). |

## The recovery check

One exemption repeated the scheduler's three-quarter share, so it could not find a wrong share. Now every other service must recover beside a service that hangs. Then the hangs end, and that service must recover too.
The timeout begins anew at each failure that the scenario specifies, and a quorum that needs an always failing member is judged after 3 attempts instead of 10.

Other failures of the sweeps were errors of the checks: tables keyed by instance IDs that a plan change renumbers, a grant from before a hold that a paused agent saw during it, a downtime counted
across two standbys or through a slow commit, and capacity that waiting members or `start_together: all` hold.

Ten seeds were pinned as regressions. The generator had changed since, and they passed with their bugs put back. Each bug is now a mutation with an explicit test. One of those tests stopped
catching its bug on the day that preemption arrived, which is why CI runs the mutations.
