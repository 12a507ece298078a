# Failures after readiness

An instance that became ready and exited 0.5 s later was launched once a second without end, because readiness reset its count of failed attempts.
One that hung after readiness, or an `external` one that died, was never started again.

## Who measures the first minute

| option | outcome |
| --- | --- |
| The leader, from the commits of readiness and exit | No new message. But reports are merged and delayed: after a partition the leader sees one step from starting to exited, and cannot tell 1 s of readiness from an hour. |
| The agent, which also reports the end of the minute | A second report for each of 2.1M instances, nearly all without a failure to reset. |
| The agent classifies the exit; the leader times the reset | Chosen. Only an instance that has failures costs a timer and an entry (`Batch.FailureResets`). |

`ledger.ExitClassifier` is shared by the agent and by `simulate`. A restarted agent does not know when an adopted instance became ready, and takes it to be stable.
That costs a crash loop one uncounted attempt, and never fails a healthy instance. Version 1 entries still reset the count at readiness, so an old log replays to the same state.

## An exit that a dependency caused

The first idea was to ask, at the exit, whether the hard dependencies are ready. That is nearly always too early: the dependent loses its connection at once, and the ledger learns of
a dead machine after 4 s and of failing probes after up to 21 s. With `max_attempts: 1`, one crash of a database would stall its dependents permanently. Holding back the
exit report for that long would delay every restart.

So the exit counts at once, and the scheduler resets the count if a hard dependency was lost since the attempt's generation began, or is lost within 30 s.
A reset is idempotent, and a decrement is not. Followers keep the same list, so it survives a failover. It does not survive a plan change or a restart of all nodes within those 30 s; `lumen retry` then helps.

## unready_timeout

Only the agent knows whether its view is fresh, so it counts the time. Only the ledger can keep to one stop of a service at a time, so the agent asks, every 2 s, and the ledger stores nothing but an ordinary stop order.
The next instance waits for the previous one's exit, not for its readiness: a restart that hangs would otherwise block all others permanently.

Running an `external` instance's `command` again under the same grant would avoid `stop_command`, but would be a start without a charge (P2) or a check of its dependencies (P1).

Two findings on the way:

- The checker took every stop without an operator for a violation of P6, and 20 of the first 490 protocol seeds with an `unready_timeout` failed so. It now accepts one for a grant that was reported unready at least that long before.
  8,000 seeds then passed (simulated; `go test ./internal/rehearsal/simulation/protocolsim -run 'TestSeeds$' -seed-count 8000`).
  The simulation's operator now retries an instance whose last attempt an injected crash has used.
- The default TCP probe passes on a process that has got SIGSTOP, until its accept queue is full. Probes of a daemon now read the state of its main process.

## Before the change

Real processes, at `927113b`. The key `unready_timeout`, which that build rejects, was removed from the manifests, and each wait was limited to 40 s.

| test in `rehearsal/drill/casetest` | failure |
| --- | --- |
| `TestC1ExitSoonAfterReadinessUsesBackoffAndMaxAttempts` | The backoff after the second exit was 26 ms. |
| `TestC1CrashLoopAfterReadinessIsAStallWithoutMaxAttempts` | `lumen explain` never showed a stall. |
| `TestC1ExitAfterTheLossOfADependencyIsNoFailedAttempt` | The dependent never became ready again. |
| `TestC2UnreadyInstancesAreRestartedOneAtATime`, `TestC2DeadExternalInstanceIsStartedAgain` | No restart. |
| `TestC2StoppedDaemonIsRestartedWhateverItsProbe` | No restart, and both instances stayed ready. |
