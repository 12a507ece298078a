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

## The agent's delay failed probes

A probe had a context with its `timeout`. After a pause of the agent, the expired context won against an answer that lay in the socket. Under starvation the withdrawals then add reports and deltas to the overload.
Real, at `b72c9077`: script `agent/130` had 3 withdrawals of a healthy instance in 30 s, and has none now.

**The rule: a probe times out only if the instance has had the whole timeout, and the kernel still has no answer.**

| option | outcome |
| --- | --- |
| Ignore a failure while the agent's timers are late | A hung instance stays listed for as long as the starvation lasts. Not built. |
| Count only the time in which the agent runs | An agent that runs for a tenth of the time finds a hang ten times later. Used only where no kernel state can decide: the launch of an `exec` probe, and the 3 s of a recheck, during which the machine is not listed. |
| Ask the kernel | Chosen. The timeout starts when the kernel has the request, and one more `read` follows its end. |

That needs a probe that makes its own system calls. `net/http` and the gRPC client pass a request between goroutines, and the latter waits for the server's settings first, so both were replaced by one write.
With several round trips, as for TLS, each one's share of the timeout comes from `TCP_INFO`, not from when the agent noticed the answer. An `exec` probe already counted its exit status whenever it had one.

A late agent still begins its probes late. The deadline that bounds a hang therefore counts from when the first failed probe was due. It needs a real failure, so it withdraws no instance that passes each probe.

## Probes held every source port

Whoever closes first keeps the port for a minute. 150 loading instances cause 600 probes a second, and the range has 28,000 ports. Script `field/11` now peaks at 100 to 250 sockets in `TIME_WAIT` (real).

| option | outcome |
| --- | --- |
| Wait for the server to close | A `tcp` probe's server waits for a request, and an HTTP server may ignore `Connection: close`. |
| Keep connections open | It would not show that the instance still accepts any. |
| `SO_LINGER` of 0 | The server's `read` fails with `ECONNRESET` where it returned an end of file, which ends a simple one. |
| `TCP_LINGER2` of -1 | Chosen. The server reads an end of file, and the reset follows its acknowledgement. |

A server that greets its clients and accepts late would still get `EPIPE`. So `tcp` probes close as before up to a rate that holds 2,200 ports.
