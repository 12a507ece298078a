# Starts that hold what their dependency needs

## The problem

Three stalls were reproduced from outside on `c7effc4`, each after one passing fault:

- B1. `db` (60 W) dies while 15 dependents of 20 W wait for it under a budget of 300 W. 0 of 25 become ready.
- B2. A member waits for its quorum and holds the power or the `max_starts` that the group's dependency needs. Protocol seed 2001076 was this.
  In seed 2006416, two members waited for a third under `max_dependent_starts: 2`, after a plan change.
- B3. A machine is isolated for 6 s. Its running instance counted as pending, its `run_watts` were lent to the surge of `db`, and a small start took the last room.

The simulations had missed B1 because an emulated instance became ready whether or not its dependency was there.

## The designs

*Keep room*: a dependent starts only if the largest surge of any dependency in its domains, and one of its machine's `max_starts`, stay free. One start is always admitted.
*Stop*: only when a restart cannot otherwise fit, stop the fewest blocked starts, newest first. Commit `1dca0f3` has every variant behind `LUMEN_BLOCKED_STARTS`.

Simulated, on a 32-core machine, with `go test ./internal/rehearsal/simulation -run Liveness -v -region-count 12000`. The time is the sum over the 4,000 regions whose faults kill
no single process, where no variant stalls.

| variant | stalls in 12,000 regions | stops | time, s |
| --- | ---: | ---: | ---: |
| Neither | 376 | 0 | 912,334 |
| Keep room | 350 | 0 | 954,293 |
| Stop, at most once a boot | 30 | 841 | 912,335 |
| Both | 31 | 772 | 954,208 |
| Stop once, and keep room only for instances that were stopped | 31 | 842 | 912,335 |
| **Stop, and again after `start_estimate` plus 1 min** | **0** | 874, of which 33 repeated | 912,335 |
| That, and keep room | 0 | 806, of which 34 repeated | 954,208 |
| That, and keep room only for instances that were stopped | 0 | 875, of which 33 repeated | 912,335 |

`serving_seconds` of `lumen simulate` on `lumen generate --scale 0.05 --hard-cycles 0 --profile P`, one run each:

| profile | `927113b` | stop | stop and keep room |
| --- | ---: | ---: | ---: |
| `mixed` | 1,552.0 | 1,552.2 | 1,642.6 |
| `leaf-power` | 2,893.4 | 2,892.6 | 3,573.4 |
| `site-power` | 2,935.9 | 2,935.1 | 2,955.3 |
| `machine-limits` | 2,631.2 | 2,632.5 | 5,900.4 |
| `steady-draw` | 2,605.4 | 2,607.6 | 2,667.6 |
| `unreliable` | 1,647.1 | 1,650.5 | 1,780.9 |
| `deep-graph` | 1,680.5 | 1,679.9 | 1,679.9 |

Keeping room costs every recovery up to 124%, and cannot help where a dependency and one dependent do not fit together (990 W and 40 W under 1,000 W, or `max_starts: 1`).
The regions of the search have no slack, which is the worst case for it. It was removed.

The first design allowed one stop for each instance and boot, to protect a log replay. A second death of the dependency then stalls for good: the 30 above. A repeat is
therefore allowed once the new start has had its `start_estimate` and a minute, and such an instance is the last choice. The guess that keeping room for stopped instances would avoid the repeats was wrong.

## What else the work found

- **The fewest stops restart a large service one instance at a time.** With 500,000 dependents on 10,000 machines and a `db` that needs 400 instances of 200 W, 10 stops made
  room for one, and serving took 12,447 s (452 s without the kill, never without stops). Room for an eighth of the missing instances takes 430 stops and 753 s.
- **A crash loop can hide a healthy sibling.** If the failing instance fitted, no room was made for the other (protocol seed 3211).
- **A quorum may never fit again**, beside a hung start or under a new plan's limits. Its members then held power for good (seeds 2010251 and 2006416), and are now released.
- **Two crash loops can starve a start** that needs a service limit from one and a machine limit from the other (one in 2,204 cases of `TestArbitraryRegionsRecover`). The one on the machine now yields.
- **B3.** An open grant on a machine that fell silent during this recovery may still draw, so a start must fit both with and without it. Treating the machines that have been silent since the
  outage in the same way would withhold the last starts of every tight domain with a dead machine. They are presumed off, except that a confirmed start that fits beside them is kept
  fitting: 2 of 100,000 regions had a machine that survived what the ledger took for an outage.
- **A lost instance may fit only out of sequence**, or a whole group only as a quorum: 21 of 8,000 regions whose budgets admit one order. The scheduler now searches for another
  order if at most 64 instances are left. Rebuilding the whole sequence after each loss was rejected unbuilt: it visits every instance while grants pause.
- **Some kills cannot be survived.** If the budget admits one order only, an early instance that dies after the later ones run does not fit again, and only stopping a ready instance would help.
  That is 3% of the regions with such budgets and kills. The search proves each such case by trying every order. The first version of that proof counted a member that waits for its quorum as running,
  and so demanded 4 impossible recoveries in 8,000; it now checks both with and without such starts.

## The tests fail without the fixes

| test | on `927113b` (the code of `c7effc4`) | on `1895943` (the same scheduler; emulated instances need their dependencies and can be killed) |
| --- | --- | --- |
| `casetest`: `TestB1`, `TestB2` (power, `max_starts`), real processes | All three time out after 3 min | |
| `simulation`: `TestB1`, both first cases | No `kill_instance` | 0 of 25 and 0 of 3 ready |
| `simulation`: `TestB2`, power and second stop | 0 of 4 ready | The same |
| `simulation`: `TestB2`, machine limit (seed 2001076) | No `kill_instance` | 1 of 4 ready |
| `scheduler`: `TestB2` (seed 2006416), reading `ListStops` | No member is stopped | |
| `simulation`: `TestB3` | 2 of 3 ready | The same |
| `TestLostInstancesRestartBesideLaterOnes` | | All three fail |
| `TestLiveness`, 12,000 regions | 32 stall, with `kill_instance` left out | 395 stall |

## Exemptions that hid stalls

A review of the two searches found that their exemptions accepted recoveries that a better scheduler could finish. All figures are simulated.

| exemption | what it hid | fix |
| --- | --- | --- |
| What `start_together: all` holds for a quorum that cannot form (seed 2010304 at `41e80f7`) | Others never started. | The hold lasts only while a member is on time. |
| What such a member holds itself, and a start whose dependency cannot return | The same. Preemption served only what the blocked start waited for. | Once it is overdue and nothing is on time, it yields to any instance that cannot fit. |
| Regions that cannot recover beside their blocked starts (14873, 17594) | Each restart of the dependency fitted. At `min_ready` the blocked start became ready, and locked out the last instance. | The search for another order also tries without blocked starts, and preempts a minimal set at once. |
| Instances that are left out without faults, 162 of 150,000 regions | An exhaustive search finds an order for **all 162**. | A sixth candidate sequence, built from its end. None is left out. |

The third needed a new field in the ledger's command: the instance that will be locked out still fits when the stop is due, so the ledger cannot see the shortage.

The first plan for the fourth was a search over orders, bounded to 64 services. It is unnecessary. The last service must fit beside all others, and removing it only adds headroom, so any
service that can be last may be. That is exact for orders of whole services at any size, and runs only if the five heuristics lose something. Orders that interleave two services are still not searched.

A rehearsal declared a stall at the very moment at which a start becomes overdue, and so ended before the scheduler acted. It now waits 10 s more while an instance is starting.
