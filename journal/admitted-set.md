# One admitted set instead of reservations

## The problem

Under a short budget the scheduler kept a banker's sequence, up to three more orders, six prospects for each instance, stop reserves, late reserves and a priority guard.
They had caused 28 bugs and three open issues. Each change of a budget rebuilt them over all instances, which measured power would do every few seconds.

## Options

A prototype compared these on 1,500 regions of the liveness search (simulated). In 1,000 of them the budgets fit only one order.

| rule | of those 1,000, complete | stalls after faults |
| --- | ---: | ---: |
| Reservations | 1,000 | 0 |
| None | 881 | 23 |
| A set in which every order fits | 578 | 0 |
| That set, and then any instance that fits | 876 | 5 |

So a set alone breaks a promise. Keeping the old cold-start sequence beside it would not have passed the search either: a third of its regions lose an instance, and must then find any order that still fits.

## The design

**The set** (`admitted_set.go`) has the invariant and the proof. Each member has a *level*: its priority and round. Each limited domain sums steady draws and surges by level.
A lower capacity therefore evicts from the worst level. A service records which domains refused it and how many watts it lacks, so a higher capacity visits only the services that can use it.
Nothing is built until some capacity is below its demand.

What the former rules became:

| rule | now |
| --- | --- |
| Late reserves | One more round in each priority |
| Stop reserves, and `had_power` in the ledger | A stopped member is not displaced. A new set first admits the stopped instances that have had a grant. |
| Priority guard | A silent machine stays charged, so the set grows as machines boot, and never past the final boundary. One condition remains: no priority below the short one starts beside a silent machine. |
| Reserves of replacements | They are members. |

**The start order** (`start_order.go`) exists only while a domain holds the steady draw of a whole priority without its largest surge. The condition is for each priority, not for the whole domain:
otherwise adding a service of priority 4 that does not fit would cost priority 0 its order.

One stateless search replaces the sequence and the three reorderings. It builds the order from the end, and stops as soon as the remaining starts satisfy the set's invariant. Those it has removed are postponed.
A removal without a remaining dependent cannot be wrong, so large regions need no backtracking and small ones get an exact answer. Silent machines run it twice, as lost and as cut off.

## Wrong guesses

- **A crash loop yields after a minute to a higher priority.** It was kept at first. Region 900,082 of `NeededMembers` then stalled: a quorum took 7 attempts to find its needed member, and lost its power for good.
  Without the rule, the prospects reduce to a boolean. The price is that priority 0 can wait `replace_after` behind a crash loop, in a domain without room for a restart.
- **The set needs no memory.** An instance that had run beside a database without restart room was evicted at `lumen start`, to make that room (scheduler/52 and 93). A member that has run is now an *incumbent*.
- **An update after every entry.** It cost 53 s of CPU time in one simulated shortage. Updates now precede a batch, and are spaced by their own work: 21 s.
- **The set is all that a budget changes.** The search for the bottleneck also visited every instance, for 75 ms at full size. It now keeps the sums that no budget changes.
- **A ledger's release applies at once.** The ledger reports no change of a finished `oneshot`'s hold, so its dependents stayed out. A release now applies only to an idle instance.
- **Without a set, a lost machine needs no pass.** A `start_together: all` group still waited for its member there, in about 1 of 1,000 regions with a dead machine.
- **A set that keeps its invariant is right.** Two ready services counted as below `min_ready`, and one refusal outlasted its cause. A random test now compares each incremental update with a visit of all services.

## Results

All are simulated, on a shared 32-core AMD EPYC host, against `b72c9077`.

- Of 10,000 small regions with budgets up to 22 W below one order, 5,491 started completely before and 5,745 do now. None was lost.
- 50,000 new regions of the liveness search have no stall (`-first-region 47000000`). An earlier 50,000 had one, and the variants found three more, all fixed.
  Two stalls in 2,500 regions each remain, and `b72c9077` has both: `NeededMembers` 53,001,467, and `AFaultInAnotherDomain` 53,000,419.
- `lumen simulate` at `--scale 0.1`: twelve profiles give the same `serving_seconds` to the millisecond. `unreliable` is 0.0 to 0.2% later on three seeds.
  At full size it serves after 2,163 s either way, and its start orders raise the simulation's CPU time from 147 to 190 s.
- `BenchmarkCapacityChange`, at full size in a shortage: a change of 1% takes 41 ms at the site and 29 ms at a leaf, with the pass that follows.

`power-shortage` at `--scale 0.1`, before and now:

| seed | unserved services | of priority 0 to 2 | ready instances | CPU seconds |
| --- | ---: | ---: | ---: | ---: |
| 1601 | 380, 371 | 0, 0 | 155,657, 155,933 | 35, 21 |
| 1602 | 350, 342 | 0, 0 | 152,570, 155,389 | 38, 24 |
| 1603 | 336, 327 | 0, 0 | 154,618, 154,810 | 39, 26 |
| 1604 | 338, 322 | 0, 0 | 146,525, 146,163 | 35, 26 |
| 1605 | 355, 336 | 2, 2 | 149,177, 152,908 | 36, 27 |

The prototype's loss of 7 services of priority 0 to 2 did not recur, and was not diagnosed.

The change removed 2,958 lines outside tests and added 2,681. The estimate of 400 new lines had no order after an exit, no incremental update and no replacements.

## What remains

Without room for a restart, two futures can look the same: a machine or a crash loop returns just after `replace_after`, or never. One of them loses an instance until an operator acts, and `lumen status` warns of that.
A search for an order visits every instance, and an update that follows an exit visits all instances of its service.
