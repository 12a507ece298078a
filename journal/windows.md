# Windows against overloaded dependencies

**Problem.** With [capacities that the manifest does not declare](true-scenarios.md), 4 of 5 simulated regions never served. On real processes, 40 clients of a server that takes 4 never did.

A collapse comes 30 s after a burst, and a start takes 60 s or more. So nothing has finished when it begins, and nothing finishes during it. The only evidence is the age of unfinished starts.
Often one large service is nearly all of the load, and then it looks exactly like a service with a wrong estimate. [The manual](../docs/scheduler.md#windows) has the rules.

## The design

- **Evidence** is `-ln P(so long a wait | no overload)`. The distribution is fitted to the errors of the region's own estimates, so a region with poor estimates needs longer waits.
- **Attribution** is a cumulative sum for each dependency. Late services add to it, and those that finish at a normal rate take from it. A service is also its own suspect, for undeclared loads.
- **The threshold** falls with the share of the region that is late, so thousands of small services cause few false alarms. The price is that a small overload is found late.
- **A cut is a test.** A few starts go on without load. If they are as slow, the window is removed.
- **The limit** follows a score for each start: 1 in normal time, 0 at 1.3 times that, and -1 after it. That assumes no curve. It does not measure throughput, so it gives some away where a slowdown is less than linear.

## Results

Simulated by `go run ./benchmarks/overload -first-seed 2001` with the flags below, on an AMD EPYC host of 32 cores that other work overloaded. `benchmarks/overload/results.csv` has each run.
The regions are a tenth of the full size, have no hard cycle, and end at 90 minutes. Ratios are of `settled_seconds`, to the true manifest without inference. The controller was tuned on seeds 101 to 140, and changed again after seeds 1001 to 1016.
A run *meets the target* if it and priority 0 are within 1.3 times the reference, and no collapse lasts over 300 s. None broke a promise.

| flags | regions | serve | meet it | ratio: median, worst | priority 0: median, worst | longest collapse: median, worst |
| --- | ---: | ---: | ---: | --- | --- | --- |
| none | 20 | 20 | 15 | 1.00, 1.18 | 1.04, 2.63 | 96, 902 s |
| `-disable-inference all`, for the former scheduler | 10 | 0 | 0 | | 1.11, never | 4,662 s, to the end |
| `-errors edges,capacities` | 6 | 6 | 3 | 0.99, 1.18 | 1.25, 2.80 | 82, 241 s |
| `-scale 1` | 3 | 3 | 0 | 1.16, 1.25 | 2.00, 2.00 | 375, 1,379 s |

- Of the 5 misses in the first row, 2 are of priority 0, and 3 are collapses of 484 to 902 s. A full-size region has 22 to 28 collapses.
- **Priority 0** cannot always meet the target. A late collapse of one of its services resets `priority0_seconds`, and only a slow start prevents a region's first collapse.
- **A second recovery** (`-second-recovery`, 6 regions) had no collapse, and took 0.84 to 1.17 times the reference's; 5 were within 1.1.
- **True manifests** (`-errors "" -scale 0.03`, 3 seeds of the 14 profiles that can serve): at most 1.02 times as long as without inference, and no further preemption.
- **Other behavior** (`-variants`, `-scale 0.03`, 4 seeds each): linear, square-root, cubic and step curves, passing probes, no collapse, collapse at 1.2, recovery after 150 s, and estimates that are 3 times too short or long.
  All 44 served, within 1.16 times, with no collapse over 210 s. Priority 0 missed in 5. Only 13 of these small regions have a collapse.
- **Two of the 16 seeds from 1001 did not serve,** both behind starts that may not be preempted. So the first row is lucky in that respect.
- **CPU time,** profiled on an earlier build, over the first 860 s of a full-size region with overloads: 2.6 ms for each review, which is every 2 s, and 0.6 s in all for the checks of grants. That is 1.6% of the simulation's.

Real processes: 60 `psql` clients of a PostgreSQL server on one core (`benchmarks/postgres_herd.py --modes on failover`) were all ready after 62 to 98 s in 6 runs, 3 of them with a killed leader.

## When to start slowly

Commit `2ab4a526` has all four designs, as flags of the benchmark. The first 10 regions above, and one true region of each of 14 profiles at `-scale 0.03`:

| design | serve | meet the target | ratio: median, worst | collapses in a region | true manifests: mean, worst; over 1.03 |
| --- | ---: | ---: | --- | ---: | --- |
| Start wide, and only cut | 9 | 5 | 1.03, never | 2.0 | As the last row |
| Each dependency begins with 100 starts for each ready instance | 10 | 4 | 1.30, 1.84 | 0.5 | 1.04, 1.31; 5 |
| Large services and oneshots always begin with a part of their instances | 10 | 7 | 1.00, 1.23 | 0.8 | 1.05, 1.48; 5 |
| **The same, but only after the first overload** | 10 | 9 | 1.01, 1.17 | 0.9 | 1.00, 1.02; 0 of 42 |

A dependency's instances say little about its capacity in these regions: 3 of them may take 5,000 starts. No other factor than 100 was tried. Both slow starts cost a true manifest too much.
The first overload is the evidence that a region's limits are wrong, and it is free in a region whose limits are right.

## What failed

Each was seen on tuning seeds or in hand-written regions. Most were fixed together with others, so they have no separate figure.

| first version | effect | now |
| --- | --- | --- |
| Any ready instance clears its dependencies | A few of 7,000 starts finish in a collapse, which hid one for 450 s | The rate counts |
| The longest finished start raises the expected duration | It crept up to 23 minutes in a collapse | Late finishes are ignored |
| A service's first starts are the standard for its later ones | Under a window every new service was on time, and the limit grew to the next collapse | Its estimate scores the first 16 late starts |
| A start is on time or late | With equal durations the limit overshot to 1.8 times the capacity | A graded score |
| A window is removed if no late service has become faster | Those of low rank had not started again; 5 collapses of one dependency | It stays while others finish, and opens by 40% with each test |
| Growth is slow above half of the load that failed | A cut under 30 known starts and thousands of undeclared ones grew by 15% a round: 1.6 times the reference | Fast again from twice that threshold |
| Starts on a suspended machine are no longer timed | A collapse across an agent's restart lasted for good | They are timed again from its return |
| A drain covers all dependents | A crash loop had healthy siblings preempted: up to 5 times as long | One late service beside others gets its own window |
| 4 s of failing probes, and 8 late starts, suffice | A pause of 30 s cost 2.7 times, and 8 replaying replicas 1.6 times | 20 s, and 16 of one service |
| The fit follows services that need far less than their estimates | One that needed all of its estimate would have looked late | The fit has a floor |

## Stragglers among hung starts

This is open (`TestKnownRepeatedCutsUnderHungStarts`). In a simulation of `lumen generate --errors edges --seed 201`, the last 36 starts, hung ones and stragglers, cut a window on `dns` at 3,408 s. There are three causes:

1. With nothing else starting, the late starts of 24 services add up to an overload, and no finished start clears it.
2. Hung starts fill the window, and are no progress. The stall deadline ignores windows, so the run ends before the drain or test times out.
3. `refuteWindow` marks only the witnesses that are starting as slow. Those that the window withholds give the same evidence again.

| tried, and not kept; `991107eb` has the first and the last | gain | cost |
| --- | --- | --- |
| A stall deadline that covers the windows' timeouts | Three small regions finish their stragglers, and a random one with capacities serves after 16 hours | The full size had 8 cuts in 5.7 hours, and still went on |
| Also marking every witness as slow | 30 hung services and a straggler end after at most 3 drains, instead of running for over 3 hours | 3 of 101 random regions with capacities are later, one over 6 hours instead of 2.3 |
| Also marking only the witnesses without `start_timeout` | The same | The same |

## What remains

- Starts of oneshots and groups cannot be preempted. If they are the load of a region's first overload, or exceed a small collapsed capacity, the collapse lasts for hours.
  A slow start that applies only where the forecast has slack would cost a true manifest nothing. It is not built.
- In a small region the fixed costs dominate. 100 clients of a server that takes 10 need twice the reference's time, and 17 times if it recovers only after 10 minutes without load.
- 16 or more instances that take 10 times their estimate are tested like a herd. Of 135 random small regions with such services, 5 were over 3% later, the worst 2.6 times.
- Soft dependencies are no suspects, and machines have no window.
