# Protecting the agent from its instances

**Problem.** The agent had the priority of any instance. Under `deploy/test/saturate-machine.sh`, the machine with the units of `b72c9077` was suspended, and 35 of 35 lookups there failed.

**Invariant.** No command but the state holder begins with a priority above the kernel's default.

## Priorities of processes, not cgroups

| option | outcome |
| --- | --- |
| The agent in a slice of its own, and the instances in another unit | Not built. A cheap launch into a cgroup needs cgroup v2, the instances of an earlier release would stay in the protected one, and operators' limits on the unit would no longer reach them. |
| Two delegated subgroups of the unit | Not built. systemd 252 starts the next agent in the unit's own cgroup, which must then be empty. |
| Priorities that each child resets | Chosen. It needs no cgroup version and no systemd, and changes nothing for adoption or a shutdown. |

Neither of the first two would keep the agent out of the kernel's direct reclaim, unless the instances also had a memory limit that Lumen cannot know.

## What the runs showed

Real, in QEMU under software emulation: 2 CPUs, 1 GiB, 200 disk operations a second, and 50 instances with 550 processes. A real-time sampler in the machine printed the kernel stacks of the agent's threads.

| design | in 180 s | finding |
| --- | --- | --- |
| `b72c9077` | Suspended throughout; 35 of 35 lookups failed | |
| `Nice=-20`, real-time I/O, a low OOM score, the used pages locked | 3 and 1 suspensions; 22 of 525 and 4 of 392 lookups failed | Threads were runnable in most samples: a weight gives a share, not a latency. A fault on code that had never run took 6 s. |
| Also `SCHED_RR`, and all code locked | The OOM killer ended the agent | See below. |
| Also `vfork` (chosen), after an upgrade from `b72c9077` with running instances | No suspension; 0 of 727 lookups failed, and the slowest took 0.8 s | Pressure of 98% for CPU, 99% for memory and 87% for I/O. The OOM killer ended 14 processes of instances. |
| The same without an upgrade, three runs | 2, 2 and 5 suspensions; 12 of 517, 22 of 404 and 45 of 301 failed | The machine's kernel logged a soft lockup of over 20 s in a process of an instance, and the sampler stood still too. `vm.compact_unevictable_allowed=0` in the second changed nothing. |
| With half of the memory load | 2 suspensions; 35 of 561 failed | The same lockup. Its cause is unknown: it may be the emulator, but the two runs of `b72c9077` logged none. |
| Three runs beside other heavy work on the host | 1, 2 and 4 suspensions; 4 of 357, 14 of 360 and 32 of 330 failed | In the two with the sampler, it stood still for up to 4 s without memory pressure. |
| With 1 busy loop for each instance instead of 8 | No suspension; 0 of 746 failed. `b72c9077`: suspended, and 35 of 35 failed. | Pressure of 97%, 84% and 95%, and 15 processes ended. |

So the protection is shown in two runs, and not reliably. It needs a repetition on an idle host, or on hardware.

## The OOM score

A child [shares the agent's memory](launch-cost.md) until its `execve`, and the kernel gives all such processes one OOM score. The first design raised the agent's score while a child existed.
That seemed to be milliseconds, but on a saturated machine the child of an `exec` probe waits for a CPU most of the time, and the agent was the first victim.

Only the child of a `vfork` has its own score. An agent with a negative score therefore calls `vfork` on another thread, which holds no processor of the runtime meanwhile.
In `BenchmarkLaunch/burst` a launch then took 3.57, 3.60 and 3.62 ms instead of 3.11, 2.93 and 3.09 ms (real, alternated, on a loaded 32-core host).

## Costs

The locked executable adds about 12 MiB to the resident set, which the agent and the holder share. A flood of lookups or of output is served at real-time priority, on at most 4 cores and 1 core.
