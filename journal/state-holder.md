# What must outlive the agent: the state holder

## Problem

Five faults had one cause: the only thing that outlived the agent was its disk.

- A record was written before each report, so a frozen disk kept a dead instance listed.
- `READY=1` was refused while no agent had the notify socket.
- An adopted process was judged by the active plan, and a copy of its settings on disk would be lost with the other files.
- On a read-only disk an old record "proved" that an `external` grant had not been launched. If the plan could not be stored, the next agent took the instance for a daemon that had exited.
- The log was the instance's standard error, so `> /dev/stderr` opened it again with `O_TRUNC`.

## Options

| option | result |
| --- | --- |
| Write the records in the background, and nothing more | The inventory can then be arbitrarily old. Solves only the first fault. |
| Records in `/dev/shm` or `/run` | Needs a writable directory that nothing cleans. Solves neither the socket nor the log. |
| The instance inherits the notify socket, and the agent takes it back with `pidfd_getfd` | Needs ptrace permission, programs close unknown descriptors, and senders block once the queue is full. |
| An append-only log (`chattr +a`) | Needs root, and the `open` fails instead of appending. |
| A process beside each instance | [Too many threads](grant-marker.md). |
| One process beside each agent | **Chosen.** Real: 5.9 MB of private memory and 6 or 7 threads. |

Only the chosen one was built. The holder's only decision is to end an `execve` whose permit has expired. It stores the records without decoding them, sums up the notifications of each grant, and copies pipes to logs.
The state files remain as a second copy, written in the background, so either can be lost. Only the holder's record proves that a grant was not launched, because a launch waits for it.

An instance's end of its pipe is open for reading too. The death of the holder therefore raises no SIGPIPE, and the agent finds the pipe again in `/proc/PID/fd`.

If both copies are lost, a digest in `RLIMIT_LOCKS` shows whether the active plan has the settings of the grant. If not, the choices were to restart a process that may be healthy, or to
leave it unprobed in the ledger's phase. Lumen never stops a ready instance by itself, so it does the second, and says so.

The first version bound the notify socket in the holder alone. [The independent check](independent-check.md) stopped or killed a holder with `READY=1` unread, and the instance stayed
starting for good. Now both processes keep a descriptor of the socket, and the holder sends heartbeats.

## The tests on the first release

The test files were copied into a checkout of `927113b`, which has the code of `c7effc4`.

| test | failure there |
| --- | --- |
| `TestB5ReadyDuringAgentRestart...` | It never becomes ready. |
| `TestC3Stopping...`, `TestC3ExtendTimeout...` | It stays ready; it is killed at `start_timeout`. |
| `TestC4RestartedAgent...` | The instance that fails its own probe becomes ready, with and without state files. |
| `TestD4ExternalInstance...` | db/0 was launched 2 times, in both variants. |
| `TestD10ReopenedStandardError...` | The log holds only the last line. |

Two variants first passed there. C4 killed the agent before it had stored the new plan. D4 kept the disk full, and the fault needs a record that is stored while the plan is not.
