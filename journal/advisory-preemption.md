# Preemption on evidence

**Problem.** A collapse ends only when its load does, and a start that waits for something undeclared can hold the capacity that this needs. Both call for ending starts on evidence that the ledger cannot check.
The preemption of [blocked starts](blocked-starts.md) could not serve: it sends SIGKILL to a service with a `start_timeout`, ignores `EXTEND_TIMEOUT_USEC`, and never probes its victim again.

## Who knows that an exit was ordered

| option | verdict |
| --- | --- |
| The ledger excuses every exit after its order, as for a blocked start | Rejected. An agent of `b72c9077` and a start that extends its timeout decline the order. Their real failure would not count, so a failed log replay with `max_attempts: 1` would run again. The standing order would also bar the preemption of that start once it is blocked. |
| A new phase in reports | Rejected. An agent may change to a relay of the former build between the order and the exit. |
| The agent that has sent the signal reports `returned` | Built. Every build reads that as a closed grant without a failure, and the order itself excuses nothing. |

The order has its own field in entries and assignments, so that the former build drops it instead of mistaking it.

A process that ignores SIGTERM serves today, so it must still do so. The supervisor therefore signals once, pauses the probes for `stop_timeout`, and then goes on as with any start.

## The spare time

An instance's first preemption in a boot is free, so a first collapse can always be ended at once. What follows was chosen by arithmetic, not by measurement.

| first spare time for `overload` | preemptions of one instance before its spare time exceeds 2 min | interruptions of a replay of 1 h, at most |
| --- | ---: | ---: |
| `start_estimate` plus 1 min, as for blocked starts | 2 with an estimate of 25 s, and 1 above 60 s | 7 |
| Twice the age of the preempted start | 1, if that was older than 60 s | depends on the ages |
| 30 s | 4 | 8 |
| **15 s** | 5 | 9 |

A collapse must end within 5 minutes, of which its diagnosis and the service's own recovery can take 3. The second option bounds the lost work by twice the start's duration, but one start that had hung for 10 minutes would
then keep a later collapse going for 20. Halving the time costs a replay one more interruption, and gives a controller one more try.

A `yield` begins at `start_estimate` plus 1 min instead. With 15 s, a start that is merely slow would be interrupted four more times at the moment at which it becomes overdue, and a slow start harms nobody while it runs.

## Excuses without `max_attempts`

At first these had no limit, since they permit nothing that the manifest forbids. The liveness search then showed an instance with 55 excused attempts in an hour, and a count of 1: it never counted as a crash loop,
so it could not have been replaced or have lost its power to others. The limit of 16 in a boot is a guess that is well above the few attempts that a wait or a drain costs.

## The switch

An operator turns an inference off because it has done harm. If that ended with the recovery, like `min-ready`, the harm would return in the next one, unattended. So it lasts like a pause.
