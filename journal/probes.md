# Probes that harmed or misjudged a start

The tests named here are in `rehearsal/drill/casetest`. Each failure is from real processes at `927113b`.

## Exec probes starved each other

52 probes of 0.2 CPU seconds on one core each need 10 s. All were killed after 2 s and began again, so none ever finished.
`TestB6ExecProbesOnOneCoreDoNotStarveEachOther` had 0 of 12 instances ready after 121 probes.

| option | outcome |
| --- | --- |
| One probe at a time for each core | A probe that hangs holds its slot for the whole timeout, so 50 of them delay every other probe by 100 s. It does not help when the instances themselves fill the cores. Not built. |
| A random backoff after a timeout | It ends the collapse before readiness. Afterwards 52 probes every 5 s still need two cores, and readiness would flap. Not built. |
| The wait for a CPU does not count | Chosen. |

A probe is inspected only when its timeout has passed. If one of its threads is runnable, it continues until its CPU time, plus the time that it is found asleep from then on, reaches the timeout.
A probe that hangs or spins therefore still ends. Before readiness, the delay after an exec probe is at least that probe's duration, up to `interval`.

Real, with the whole drill on one core of a 32-core machine (`taskset -c 29 lumen drill region.yaml --services real`), one run each: of 52 instances that start in 10 s,
`c7effc4` had none ready after 93 s, and this build had all ready after 24 s.

## Lumen took declared ports

The kernel gives outgoing connections any ephemeral port, and keeps it for a minute after the close. In `TestB7ProbesAndStreamsUseNoDeclaredPort`, 17 of 300 probes came from a declared port.

| option | outcome |
| --- | --- |
| `SO_REUSEADDR` on our sockets | It helps only servers that set it too. Kept for the sockets in `TIME_WAIT` when a plan change declares their port. |
| `IP_LOCAL_PORT_RANGE` | One contiguous range, and Linux 6.3; Debian 12 has 6.1. |
| Writing `ip_local_reserved_ports` | A host-wide setting that belongs to the operator. Lumen only respects it. |
| Binding a free port that is not declared | Chosen, and only while a declared port is ephemeral: a bound port cannot be shared between destinations. |

A ledger node reserves the ports of the machines whose addresses its host has. A connection whose port a new plan declares is reset (`transport.TestB7ReservedPortIsFreedAtOnce`).
An operator's command, and an agent that has no plan yet, know no ports to avoid.

## Another process answered the probe

Requiring that the instance's own processes hold the socket would break `docker run`, whose listener belongs to the daemon. So the agent notes the inodes of the sockets that listen before the launch,
in the attempt's record, and no probe counts while one of them is open. A refused connection proves that there is none, so an ordinary launch reads no socket table. A trial `bind`
would prove the same, but a child that is forked at that moment would hold the port. In `TestD6ListenerFromBeforeTheLaunchPassesNoProbe`, `db` used to be ready at once.

## A group too large to launch

Linux limits one variable to 128 KiB, which `LUMEN_PEERS` exceeds from about 6,000 members. A file in its place would change the interface of every group, for a size that no quorum system supports.
The manifest is refused instead, as is any other argument or variable that `execve` would reject. `TestB8CheckRefusesWhatTheKernelCannotLaunch` compares the boundary with the kernel's; `check` used to pass.
