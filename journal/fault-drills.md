# Making a fault hit at the intended moment

A fault test on real processes can pass because its fault missed. The tests in `internal/drill/faulttest` share two cores
with other tests, so they cannot rely on timing.

| problem | rejected, untried | chosen |
| --- | --- | --- |
| The peak of a recovery | A scenario's `at`: elections and reconnections do not scale with the speed. | A start event triggers the fault. The history must show starts in progress at it. |
| Between grant and launch | Racing a signal against the launch. | A low budget withholds the grant. The agent is paused, and then the budget is raised. |
| A request that meets a waking process | Sending it after SIGCONT, when the process may already know better. | It waits in the paused process's socket. |
| A replayed grant | A verbatim replay: its old index discards it before any grant is read. | The test serves it with a new index and a fresh proof. As a control, the next generation launches. |
| A failed sync | A file system wrapper, which skips Pebble's real error path. | A seccomp filter makes `fsync` and `fdatasync` return EIO. |
| A full disk | A small tmpfs, which needs a mount namespace. | `RLIMIT_FSIZE`. The error is EFBIG, not ENOSPC, and creating a file still works. |

One fault did miss. The first corruption test inverted byte 20 and skipped shorter files, so it left the initial snapshot
intact. The assertion that the store had been moved aside caught it.

## Results

Real processes with inline instances on a 32-core AMD EPYC machine, one run each. A seed plays 8 faults of 0.1 to 7 s, which may
overlap. Even seeds have 3 ledger nodes and odd ones 5. Every seed recovered fully, with 0 violations.

`go test ./internal/drill/faulttest -v -run SeededFaultMix FLAGS`

| `FLAGS` | faults issued during starts | events checked | answered lookups | wall time |
| --- | ---: | ---: | ---: | ---: |
| `-parallel 24 -first-seed 100 -seed-count 24 -machines 30` | 192 of 192 | 362,366 | 95,497 | 68 s |
| `-parallel 12 -first-seed 200 -seed-count 12 -machines 100` | 96 of 96 | 391,974 | 46,970 | 68 s |

A seed fixes the region and the faults, but not the interleaving. A fault that needs a leader waits for one, so it may take
effect after it is issued.

## Two failures that depended on timing

- **A restarted agent answered without a quorum.** Its relay's view was still under 4.5 s old, so the answer kept P5, but the case expects a wait. The test had passed only while that relay
  happened to be idle. The system changed: an agent now answers only after its own registration, which needs a quorum.
- **Two tests injected their fault after the recovery had ended**, at 8.6 s instead of 1.6 s, on a 2-core machine with a load average of 29. One's test process also made a third of its usual
  lookups, so it was probably stalled; that was not proven. For a time such an attempt was repeated, which is a rerun. A test now holds the starts of one service until its fault is in.
