# One soft_timeout clock for each target

**Problem.** Each service had its own timer, which began when its hard dependencies were ready. A chain of 13 services of 10 s, each with a soft edge to a
hung service, completed after 4,031 s. Without the fault it takes 161 s.

## Options

| option | result |
| --- | --- |
| Waive every edge to a target once one has timed out | Not built. A target that is only deep in the graph would be skipped by every later dependent, and dependents have different timeouts. |
| One clock for each target, always shared | Not built, for the first of those reasons. The case `target is on time` of `TestB4SoftTimeoutIsPaidOnce` rules it out. |
| One clock, shared only while nothing that the target waits for is on time | Chosen. |

A target is on time if it has a start that is not overdue, or if a missing dependency is on time. It also is if its gate is open, enough instances are idle, and a
wave is due or other starts are on time. Without that last rule, the entry that opens the target's gate would also waive the edges to it, since waivers precede the wave.

The search runs only for an edge whose shared timeout has passed, and is repeated once a second. Following each change instead would walk the graph for each service
that becomes ready. The clocks are derived state, so followers keep them too. A pause, a plan change and a new recovery reset them.

The checker takes the earliest moment at which any dependent could wait. It rejects a shared timeout while the target certainly had a start on time, which only a
simulation without protocol events can show. The bound cannot assume that a target is on time, so it always shares the clock. The first dependent to wait can come late in
the topological order, so it iterates from clocks at 0, for at most 4 passes. Each pass is a valid bound.

## Figures

Simulated, one run each, on a loaded 32-core machine: `lumen generate --scale 0.1 --seed 7 --hard-cycles 0`, then `lumen simulate`. For "hung", a service that
never becomes ready was added, with soft edges from every second service that has dependencies (898). No run had a violation.

| `settled_seconds` | before | after | CPU seconds before, after |
| --- | ---: | ---: | --- |
| The chain of 13 | 4,031 | 430 to 440 (the test's limits) | |
| `mixed`, healthy | 1,939.6 | 1,940.1 | 3.8, 3.8 |
| `mixed`, hung | 3,807.9 | 2,094.5 | 3.8, 4.2 |
| `deep-graph`, healthy | 2,075.5 | 2,075.5 | 3.5, 3.5 |
| `deep-graph`, hung | 7,210.2 | 2,231.6 | 3.4, 2.9 |

On `927113b`, `TestB4SoftTimeoutIsPaidOnce` fails with 4,031 s, `TestB4WaiveAcceptsRegion` with exit status 2, and `TestB4LaterDependentSharesTheClockOfItsTarget` with a false violation.
