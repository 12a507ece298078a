# A checker that is sound and still strict

## Problem

P1 speaks of ready records in the ledger, but evidence from the ledger cannot convict the ledger. The machines' side alone
does not suffice either: a dependency that died a second ago still counts, legitimately. A checker that ignores this raises
false alarms in every power cut, and one that forgives too much misses a ready record from before the cut.

## Options

These were compared by counterexample, not by measurement.

| option | outcome |
| --- | --- |
| The dependency is ready at the instant of the start | Unsound: a death takes up to `machine_timeout` plus the staleness limit to reach an agent. |
| A fixed window of 9 s | Unsound: a new leader restarts `machine_timeout`, and a paused agent launches arbitrarily late. Also too lax: a 2 s power cut and a stale start fit inside it. |
| A window that recorded faults extend, and that a reboot closes | Chosen for traces and `simulate`. |
| The same window for drills | Unsound: lost messages and elections on a loaded host are no recorded faults. |
| Bracket each ready record between ledger indexes, from sends and acknowledgements | Chosen where protocol events exist. It needs no bound on delays. It does not check how soon a dead machine is suspended. |

docs/history.md lists the resulting tolerances.

## What was wrong at first

- **Temporary budgets.** The trace checker took every `set_budget` as permanent. On 30 generated regions, `simulate` reported 0 violations
  while `verify` found 66 to 89 in each of the 10 traces of the runs with 15 faults. Checking each run in both forms exposed it.
  After the fix, 200 simulated seeds (`lumen generate --machines 24 --instances 400` with 3, 9 or 15 faults, then `simulate --trace` and
  `verify --scenario`) had 0 violations in both forms and no stall, and none beat `bound_seconds`.
- **`start_together`.** Any recent registration excused a missing member, so the first one of each boot disabled the rule. A history with a
  known violation showed this. Now only a restarted agent is excused.
- **Late `warm` records.** A loaded process can record the end of its warmup after its agent's timer has released the power, which would trip
  the breaker model. The observer dates that event by its definition. This was found by reasoning, not in a run.
- **The bound.** Waiting for a soft dependency until it is ready or times out is no lower bound, since a failed target is waived sooner. Nor is
  the full backoff, since a reboot resets it. The bound takes the earlier time in both cases.

## Cost

`go test ./internal/rehearsal -run XXX -bench FullRegion` observes 4.85M synthetic events of the full region, analysis included. These are
real CPU times on a 2-core machine at a load average of 18 to 88, so they are noisy: the first version gave both 4.9 s and 6.8 s.

| version | CPU | CPU with trace and history | allocated |
| --- | --- | --- | --- |
| One slice of ancestor domains per machine | 4.9 s, 6.8 s | 7.8 s | 355 MB |
| One per domain, and one allocation for the machines' instances | 3.7 s | 5.9 s | 338 MB |

The target, 3 s for 7M events, is missed under that load. The profile's time is in loads of per-instance and per-machine state, which suggests cache
misses; about 30% is the analysis before the first event. Merging the checker's, the tracker's and the breaker's arrays would save misses, but the
three would no longer be independent.
