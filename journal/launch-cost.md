# The cost of a launch

## Problem

A launch took 11 to 13 ms of CPU time. In a recovery of 40,000 real agents, bursts of launches starved the heartbeats. The target is 3 ms beyond a bare fork and `execve`.

## Method

`BenchmarkLaunch` starts 52 instances of a static C program that sends `READY=1`, on a machine's second boot, with a heap of 32 MiB and the agent's `GOGC`. It sums the CPU time of the agent's supervisor,
the state holder and the children, in the kernel too, from the grant to the ready report. *Burst* launches all at once, and *serial* one after another. *Bare* is `syscall.ForkExec` of the same program, and the limit.
It omits the agent's messages to the ledger, and the kernel's later write-back.

All figures are real, on a virtual AMD EPYC with 32 cores and ext4, **at a load average of 150 to 700 from other work**. That moved one build's figures by a factor of 2, so gains under 20% are uncertain.
The command is `GOMAXPROCS=2 unshare -pf --mount-proc ./supervisor.test -test.run '^$' -test.bench Launch -test.benchtime 2x`, with the builds alternated.

## Result

| CPU ms for a launch, three runs on 26 CPUs | `b72c9077` | now |
| --- | --- | --- |
| Bare | 0.9, 1.2, 1.0 | 0.9, 1.1, 1.2 |
| Burst | 14.4, 27.2, 18.4 | 2.2, 3.2, 3.3 |
| Serial | 19.7, 35.3, 22.2 | 3.4, 4.0, 4.4 |
| Serial, of which the agent; the holder; the children | 11 to 21; 1.2 to 1.9; 6.6 to 13 | 1.9 to 2.4; 0.6 to 0.8; 0.9 to 1.1 |
| A `oneshot`, serial, with its wrapper and its exit | 27.9, 42.7, 30.4 | 11.4, 12.8, 13.2 |
| Once for a machine: `Open`; the holder's start | 11 to 51; 12 to 22 | 3.7 to 7.0; 9 to 18 |

A burst is 1.3 to 2.1 ms beyond bare, and a serial launch 2.5 to 3.2 ms, so the worst run misses the target. A `oneshot` misses it by far.

Three later runs at `a87827d8` had 4 CPUs to themselves, at a load average of 60: bare 0.65 to 0.76 ms, burst 1.72 to 1.76, serial 2.58 to 2.77, and a `oneshot` 8.4 to 9.4. There a daemon meets the target.

## What each change gains

Each row adds one change to the row above. These runs were pinned to one contended CPU, as a fleet's agents are. Bare took 0.4 to 0.8 ms.

| change | burst | serial | `oneshot` |
| --- | --- | --- | --- |
| `b72c9077` | 18.7, 29.8, 30.0 | 23.7, 27.4, 13.1 | 26.4, 30.4, 24.6 |
| [No watchdog](last-check.md), which was a second fork | 13.8, 17.3, 10.5 | 12.5, 27.3, 14.4 | 26.8, 38.3, 23.5 |
| The child shares the agent's memory | 3.6, 4.7, 3.7 | 3.8, 5.0, 3.0 | 14.1, 21.1, 14.9 |
| State files are overwritten, not deleted and created. `Open` falls from 6 to 11 ms to 2.5 to 5.4. | 2.4, 4.7, 3.0 | 2.7, 6.0, 3.5 | 14.4, 22.7, 15.5 |
| `/proc/PID/stat` in one read | 2.4, 4.0, 2.3 | 4.2, 5.3, 2.6 | 19.6, 20.1, 13.4 |
| The wrapper starts before the other packages | 3.5, 3.8, 2.6 | 4.5, 4.3, 2.2 | 10.3, 10.1, 6.7 |
| Three records instead of four, and fewer writes to the holder | 3.3, 3.3, 2.2 | 3.7, 3.7, 2.8 | 10.0, 12.9, 8.8 |
| Timer slack for the runtime's monitor thread | 3.7, 3.3, 1.9 | 3.9, 4.1, 2.2 | 10.0, 9.9, 6.7 |

Only three changes stand out from the noise. For the others the profile is the evidence: the creation of inodes was 10% of the samples, `readStat` fell from 3.4 to 1.8%, and the monitor from 7.8 to 4.8%.
On several CPUs, the timer slack gained 5 to 18% in four pairs of runs. The saved record had no measurable gain.

## Sharing the memory

[The fork](launch-isolation.md) copied the page tables, made the agent fault on each page that it then wrote, and made the child's `execve` tear the copy down.

| option | result |
| --- | --- |
| `vfork` in a blocking system call | Not built. It needs the same assembly, and holds a thread for each launch. |
| Fork in the holder | Not built. It is a Go process too, and would pay the same faults. |
| `CLONE_VM`, with Go code on a stack of its own | Not built. That code would run with another thread's goroutine pointer, and depend on the compiler's flags. |
| `CLONE_VM`, with a list of system calls and no stack | **Chosen.** The assembly is about 60 lines for each architecture, and a new step is one line of Go. |

The child writes only to its own program, which stays pinned until the kernel reports, through `CLONE_CHILD_CLEARTID`, that the child has executed or exited. Signals are blocked until their handlers are reset.
As with `posix_spawn`, a child that changes its user makes the shared memory undumpable, so the agent then writes no core file. The two also share an OOM score until the `execve`.
The arm64 code has run only under QEMU's user mode, which lacks `CLONE_VM` and `CLONE_PIDFD`: its steps were tested in an ordinary fork.

## The wrapper

The wrapper is `lumend` itself, and the initialization of gRPC, Pebble and the other libraries took 9 of the 12 ms of its start. Go initializes packages in the order of their paths, once their imports are ready,
so the wrapper now lives in a package with almost no imports. Wrong guess: that avoiding `os` would do. `x/sys/unix` and `strings` need `unicode`, which sorts last, and the wrapper still began after 11 ms. With only `syscall` it begins after 2.7 ms.
A separate small executable would not survive the replacement of the package, as `/proc/self/exe` does.

## What remains

The profile is flat: the scheduler and monitor 13%, the child's steps and `execve` 11%, JSON 10%, state files 7%, and the data directory 6%. Much is the waking of other threads and CPUs:
in one run each, a serial launch took 1.8 ms on one quiet CPU, and on 26 CPUs 3.5 ms with `GOMAXPROCS=1` against 4.6 to 5.2 ms with 2.
Less would need a binary format for the holder and a single state file, each with a second reader for upgrades, for perhaps a fifth.

- A `oneshot` pays the start of the Go runtime. Only a kernel that keeps an exit status for a process other than the parent would make the wrapper unnecessary.
- At full size an agent's start takes 0.5 s, mostly to decode the plan. That is 10 ms for each of its instances, and now more than their launches.
- In one fleet run of 119 machines, from empty disks and with instant services, agents took 5.3 ms and holders 1.2 ms for each instance, including their start, lookups, reports and deltas. A second run, on a host at a load of 1,200, took twice that.
