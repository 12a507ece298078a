# Marking a process with its grant

## Problem

An agent that restarts with an empty directory must find every process of every grant, or it starts a duplicate. It can be
killed between any two instructions of a launch. Drills run without root, with thousands of processes under a limit of
32,768 PIDs. All figures are real, from a heavily loaded 2-core machine with Linux 6.18.

## Options

| option | result |
| --- | --- |
| Environment variable | Gone from `/proc/PID/environ` after Perl set its title. Reading it costs 42 to 81 µs of CPU time a process. |
| Inherited descriptor | Python's `subprocess` closed it in the child. |
| A cgroup for each grant | Not built: the hierarchy is writable only by root unless it is delegated. |
| A Go wrapper for each instance | 8 threads and 3 MB of private memory each, so 3,000 instances would take 24,000 more PIDs. Kept only where an exit status must outlive the agent. |
| Resource limits, set by `prlimit` after the fork | Duplicates in 3 of 3 runs of 200 agent kills, and 165 to 219 processes a run that nothing could find. |
| Resource limits, set on the agent around the fork | No duplicate in the same 3 runs. They survive a title change, `setsid`, `env -i` and a change of user. A scan costs 6 to 9 µs a process, against 34 to 59 µs to read `/proc/PID/limits`. **Chosen.** |

The runs are `go test ./internal/supervisor -run KilledAgent -crash-rounds 200 -crash-seed N` for N from 1 to 3, where a file
lock detects duplicates. The seed fixes the faults, not the kernel's scheduling. The costs are from `BenchmarkMachine`.

Go runs no user code between fork and exec, so the agent sets its own soft limits, forks and restores them. The price is that
the forks of one agent are serial, and that an agent killed during one dies with a marker, so adoption skips exiting processes.

## Wrong guesses

- "Nothing touches `RLIMIT_RSS` and `RLIMIT_LOCKS`." Debian's `su -c` resets both, and starts a new session, so its child was
  invisible. It leaves `RLIMIT_RTTIME` alone, whose soft and hard values hold the whole marker. The agent could not restore its
  own hard limit, so that copy is written to the child right after the fork. A child that gets through `su` before that system
  call, or whose agent is killed just then, still escapes.
- The main process's PID was first stored in its hard `RLIMIT_RSS`, to distinguish it from a descendant that leads its own session.
  `ulimit -m unlimited`, a usual line in start scripts, then failed with EPERM. The PID is now in the soft limit.
- "Go opens everything close-on-exec, so instances inherit nothing." The first test found two descriptors that the agent had
  itself inherited. They are now made close-on-exec.

## Finding descendants at an exit

A scan of 20,000 processes would take an estimated 120 to 180 ms, for each exit and each exec probe. The agent is a subreaper
instead: orphans become its children, and listing those costs 1 to 3 µs a child, however many processes the host has. The orphans
of an adopted instance go to init, so its exit still needs a scan; concurrent exits share one.

## No fsync

A state file describes processes, so it is void after a reboot, and within a boot the page cache outlives the agent. A record is
one `write` within one page, with a checksum and the boot ID, and is never synced. Since the marker alone prevents duplicates,
a failed write does not fail the launch.

## Later changes

The agent no longer marks itself around the fork: [the child waits for its marker](launch-isolation.md). The records have [a second copy in memory](state-holder.md).
