# Launches that block

## Problem

With each `execve` delayed by 6 s, the whole agent froze. With one `working_directory` on a FUSE mount without a server, nothing else launched.
There were two causes. One mutex covered all launches, with their `stat` calls. And `syscall.ForkExec` uses `vfork` in a raw system call: the thread keeps its
processor until the child's `execve` returns, so the next garbage collection stops every goroutine.

## Options

| option | result |
| --- | --- |
| Remove the mutex only | The runtime still stops. The marker was also set on the agent itself around the fork, which needs the mutex. |
| Run a small program first, which then does `chdir` and `execve` | Not built: its own `execve` blocks in the same way, and a Go start costs 10 ms or more. |
| Fork in a helper process | Not built: the helper's runtime stops instead, and with it all other launches. |
| `clone` with shared memory and a stack of its own | Not built: it needs assembly for each architecture. It would avoid the cost below. |
| A raw `fork`, with a child that makes only system calls | **Chosen.** |

The child closes the agent's descriptors, and waits on a socket. The agent marks it, lets it change its user and directory, saves the record, checks the gate, and
sends a permit with an expiry time. The child compares that with `CLOCK_BOOTTIME` directly before `execve`, and asks again if it has expired. That removed two older
mechanisms: marking the agent itself, and killing a process that had been forked after a pause, which left an `external` instance running.

`stat` and `mkdir` stay in the agent, on a goroutine that the launch can abandon. An instance has one such goroutine at most, so a hung mount costs a bounded number of threads.

## Cost

The shared memory [was built later](launch-cost.md), and removed this cost.

Real: `BenchmarkMachine`, 1,000 instances, three alternating runs, `GOMAXPROCS=4` on a 32-core virtual machine with a load average near 70.

| | agent CPU time for a launch | launches/s |
| --- | --- | --- |
| `vfork` | 0.9, 0.9, 1.6 ms | 553, 659, 199 |
| `fork`, with the state holder | 11.6, 13.1, 10.8 ms | 168, 134, 108 |

An `exec` probe forks in the same way. A machine with 52 instances pays about 0.6 s of CPU time for their launches.

Wrong guess: that the cost came from the descriptors of 1,000 concurrent launches. Admitting 4 at a time left it at 11.4 ms. The profile shows about 2 ms in `fork`, and much in the
allocator's first writes to pages, which suggests copy-on-write faults. The limit stayed, because it bounds the descriptors.

On an idle 32-core AMD EPYC virtual machine, three alternating runs, agent CPU time for a launch in ms:

| instances | `GOMAXPROCS` | `vfork` (`927113b`) | `fork` (`24bfd94`) |
| ---: | ---: | --- | --- |
| 52 | 1 | 0.6, 0.4, 0.5 | 1.8, 2.0, 2.3 |
| 52 | 4 | 0.6, 0.8, 0.8 | 13.7, 13.7, 13.8 |
| 1,000 | 1 | 0.6, 0.6, 0.6 | 3.7, 3.7, 4.1 |
| 1,000 | 4 | 0.9, 0.9, 0.9 | 16.5, 16.9, 17.0 |

So load was not the cause, and most of the cost needs several running threads. That suggests TLB shootdowns after each copy-on-write fault, which were not measured.
One launch at a time took 6.3 to 7.5 ms instead of 7.8 to 11.3 ms on the loaded machine, but launched a quarter more slowly, and would let each blocked launch delay all others by 100 ms.
One processor would make lookups wait for launches. Both were rejected; only the `clone` with shared memory would remove the cost.

Go restores the original soft `RLIMIT_NOFILE` in its own children, and has no call that returns it. A `syscall.Exec` that fails restores it too, so the agent reads it that way once.

## After a pause

A resumed agent sent a heartbeat with the states from before the pause, and so confirmed dead instances. Polling the pidfds would miss `external` instances, and withdrawing
everything would empty the answers. While its view shows the machine suspended, the agent now sends heartbeats with view index 0, which confirm nothing, until each instance has been
checked once. A machine that was never suspended keeps its `failure_threshold`.

## The tests on the first release

The test files were copied into a checkout of `927113b`, which has the code of `c7effc4`. The wait limit was shortened there to 50 s or less.

| test | failure there |
| --- | --- |
| `TestA3FrozenDisk...` | db/0 is listed 9 s after its death |
| `TestA4ResumedAgent...` | The dead `external` instance is ready once the machine is confirmed, after a pause and after a restart. The 50 dead daemons alone did not reproduce it in that run. |
| `TestA6SlowExec...` | The agent answers no lookup during the launches. |
| `TestA7BlockedMount...` | The other services never become ready. |
| `TestD11DeclaredGroup...` | The groups are `daemon nogroup`. |
