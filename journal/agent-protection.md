# Protecting the agent from its instances

**Problem.** The agent had the priority of any instance. Under `deploy/test/saturate-machine.sh`, the machine with the units of `b72c9077` was suspended, and 35 of 35 lookups there failed.

**Invariant.** No command but the state holder begins with a priority above the kernel's default. The agent's real-time threads use at most a quarter of the CPUs on average.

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
| Also `vfork`, after an upgrade from `b72c9077` with running instances | No suspension; 0 of 727 lookups failed, and the slowest took 0.8 s | Pressure of 98% for CPU, 99% for memory and 87% for I/O. The OOM killer ended 14 processes of instances. |
| The same without an upgrade, three runs | 2, 2 and 5 suspensions; 12 of 517, 22 of 404 and 45 of 301 failed | The machine's kernel logged a soft lockup of over 20 s in a process of an instance, and the sampler stood still too. `vm.compact_unevictable_allowed=0` in the second changed nothing. |
| With half of the memory load | 2 suspensions; 35 of 561 failed | The same lockup. The two runs of `b72c9077` logged none, so `SCHED_RR` was suspected, wrongly. |
| Three runs beside other heavy work on the host | 1, 2 and 4 suspensions; 4 of 357, 14 of 360 and 32 of 330 failed | In the two with the sampler, it stood still for up to 4 s without memory pressure. |
| With 1 busy loop for each instance instead of 8 | No suspension; 0 of 746 failed. `b72c9077`: suspended, and 35 of 35 failed. | Pressure of 97%, 84% and 95%, and 15 processes ended. |

## The soft lockup

The same script, with QEMU 7.2 and Linux 6.1, up to 8 machines at a time on 2 cores each of a 32-core host with a load average of 50 to 110.

| agent | soft lockups logged | suspensions | failed lookups |
| --- | --- | --- | --- |
| `SCHED_RR` | 5, 2, 2 | 2, 3, 1 | 43 of 153, 61 of 226, 50 of 207 |
| The normal policy, with the other priorities | 1, 3, 8, 6 | 1, 1, 2, 3 | 38 of 160, 35 of 114, 33 of 233, 43 of 270 |
| No priority, locked memory or `CPUWeight=` | 5 | 1 | 37 of 38 |

So no priority causes it. All 12 traces that were captured are in `clear_page_rep`, which zeroes one page, in unrelated processes. Meanwhile `perf` on the host found over 90% of the samples of a stalled CPU's thread in 256 bytes of QEMU's own code.
With `norandmaps` on the kernel's command line, 0 of 11 runs logged a lockup, against 8 of 8 without. `deploy/test/machine.sh` now sets it; the load and the limits are unchanged.
The likely mechanism, not confirmed because that QEMU has no symbols: it translates a page of code again for each randomized address, and searches all those translations at each store once the kernel reuses the page.

## The CPU policy

With `norandmaps`, and otherwise as above. The machine's kernel has no EEVDF, so a short `sched_runtime` was not tried.

| policy | suspensions | failed lookups | slowest lookup, in s (the timeout is 5) |
| --- | --- | --- | --- |
| Normal | 2, 2, 1, 2, 1 | 12 of 498, 21 of 433, 13 of 584, 20 of 581, 11 of 674 | 4.7, 5, 5, 5, 5 |
| `SCHED_RR` by a drop-in | 0, 0, 0 | 0 of 655, 667 and 660 | 1.2, 1.0, 0.5 |
| `SCHED_RR` by `chrt` in the unit | 0, 0, 0 | 0 of 708, 712 and 713 | 0.09, 0.12, 0.08 |

Then, without the instances' load, 4 local connections at the default priority pipelined HTTP lookups (`yes` into a socket) beside 2 busy loops in another unit than the agent's. One machine for each policy, three intervals of 15 s:

| policy | the agent's share of both CPUs | the loops' share | the loops' share before the flood |
| --- | --- | --- | --- |
| Normal | 47, 48, 47% | 45, 42, 45% | 93% |
| `SCHED_RR` | 95, 95, 95%, which is the kernel's limit | 1.5, 2.9, 2.6% | 95% |

`SCHED_RR` prevents the suspensions, but lets any process that reaches the unauthenticated port starve a small host.

## The CPU budget

| option | outcome |
| --- | --- |
| Only the threads of heartbeats are real-time | Not built. Go does not confine goroutines to threads, and a normal thread that holds the view's lock would block them. |
| Lookups in a process of their own | Not built. It needs a second copy of the view, and leaves handshakes, notifications and orphans unbounded. |
| A limit by the kernel | Not built. `cpu.max` does not limit real-time threads, `RLIMIT_RTTIME` holds the [marker](grant-marker.md), and a `SCHED_DEADLINE` thread cannot create another. |
| One account of the process's CPU time | Chosen. In debt, requests pause. At a debt of 5 s, whatever its cause, all threads take the normal policy. |

The pause keeps a flood of lookups from causing that demotion. The state holder has no budget, so it never has the real-time policy.

Real, with `deploy/test/saturate-machine.sh`, up to 4 machines at a time. The host had a load average of 90 to 250, and in three sampled runs gave each emulated CPU mostly 20 to 50% of a core, where the script asks for two idle ones.
In the flood of 4 connections the agent had 19 to 25% of both CPUs in all 16 runs, instead of 95%, and the other unit's loops 49 to 70%.

| load; debt that demotes | suspensions | failed lookups | slowest lookup, in s | time with the normal policy |
| --- | --- | --- | --- | --- |
| Saturation; 1 s | 0, 0 | 0 of 709 and 664 | 0.15, 2.6 | None |
| Saturation and the flood; 1 s | 1, 0, 0 | 0 of 650, 0 of 598, 1 of 588 | 3.1, 0.9, 5 | Not sampled; none; 3 s, at about the time of the failure |
| Saturation; 2 s | 1 | 5 of 486 | 5 | Not sampled |
| Saturation and the flood; 5 s | 0, 0 | 0 of 430 and 461 | 2.1, 2.1 | About 60 s each |
| Saturation; 5 s (chosen) | 0, 1, 0, 0, 1, 0, 0, 0 | 2 of 582 in the second, and none in the others | 0.3, 5, 0.9, 0.9, 4.1, 1.9, 2.4, 2.7 | 5 s in the last |
| The same with `vm.compact_unevictable_allowed=0`, and no flood before it | 0, 0, 0 | 0 of 478, 494 and 484 | 1.3, 1.1, 0.7 | 27 s in the first |

The first threshold was too close to the debt at which a flood holds the agent, so a burst of other work demoted it.

So the shipped unit passes 6 of 8 runs instead of 0 of 5. In both failures the agent was real-time throughout, so the budget is not their cause; in the second it stood still for 4 s while the host gave it the usual share.
In one of three later runs a sampler found a thread of the agent in `migration_entry_wait_on_locked` in two samples a second apart: compaction had taken a locked page. The setting of the last row forbids that. It is not shipped,
because it affects the whole host and three runs do not show that it removes the failures. Nothing was measured on idle cores or on hardware.

## The OOM score

A child [shares the agent's memory](launch-cost.md) until its `execve`, and the kernel gives all such processes one OOM score. The first design raised the agent's score while a child existed.
That seemed to be milliseconds, but on a saturated machine the child of an `exec` probe waits for a CPU most of the time, and the agent was the first victim.

Only the child of a `vfork` has its own score. An agent with a negative score therefore calls `vfork` on another thread, which holds no processor of the runtime meanwhile.
In `BenchmarkLaunch/burst` a launch then took 3.57, 3.60 and 3.62 ms instead of 3.11, 2.93 and 3.09 ms (real, alternated, on a loaded 32-core host).

## Costs

The locked executable adds about 12 MiB to the resident set, which the agent and the holder share. A flood of output is copied at the agent's nice value, on at most 1 core.
