# Scenarios that contradict the manifest

**Problem.** A scenario could change only boot times, durations and faults, so every rehearsal assumed that the edges, limits and watts of the manifest are true.
No scheduler that reacts to a wrong manifest could be measured. `internal/rehearsal/truth` now models [undeclared dependencies, capacities and thermal breakers](../docs/scenario.md#true-dependencies).

## Rates of many starts

At full size one dependency has over 100,000 starting dependents, and its load changes with each of 4M launches and ends.

| option | cost of a change of load | verdict |
| --- | --- | --- |
| A timer for each start | Up to 100,000 timers | Not built: 10¹¹ updates in a run. |
| Stepping all starts each second | None, but 100,000 updates a second, and errors of 1 s | Not built. |
| A work clock for each dependency | Constant | Not built: the slowest of several dependencies decides, so a start would move between clocks whenever two ratios cross. |
| A work clock for each dependent service, and a queue of the readings at which its starts finish | One update for each starting service | Built. |

That is still thousands of updates for each change. So a refresh of the rates postpones the next by 50 µs for each starting service, which bounds them to 20,000 a simulated second.
A small region is exact to well under a millisecond, and 5,000 starting services get a new rate up to 0.25 s late. Loads, collapses and waits are never late.

The curve `1 / ratio²` is only in `Scenario.ComputeRate`, and `Scenario.SlowdownCurve` replaces it.

## One model for simulations and drills

The model takes launches and counts, and returns effects. The emulator applies them directly. In a drill the reader of the pipe runs the model, because only there is the order causal:
a fake that read the shared table at its launch could see a dependency as missing that its agent already knew to be ready. The fake only polls for its outcome and for the lookups that it must send, at 1% of its elapsed time.
Time reaches the model as ticks through the same pipe. The breakers are in the observer, which both kinds of run share.

## Where the formulas are silent

- **A run's end.** A slowed start can take hours without an event, and an overloaded breaker can trip long after the region is complete. Ending then would report a false stall, or a false success.
  A run now goes on while a start does work, for 8 failed attempts in a row, and for the first 3 trips of a breaker. It ends at the tenth trip, since a scheduler without meters repeats the same starts forever.
- **Exits before a dependency** first counted as a crash loop, so a run could end during the attempt that would have succeeded. They are counted apart. A hung start likewise extends the deadline by its `start_timeout`.
- **Failing probes** close gates and stop `wait`, but the starts of declared dependents still finish. Otherwise their load could never fall.
  At first an instance could not finish its own start while the probes failed. One `true-region.yaml` of five then never served: a trip took half of a service's instances, the rest collapsed, and those that returned added no capacity.
  Such an instance now counts as ready in the formula, and gets no ready record.
- **An undeclared hard cycle** is not refused, so its services count against `serving_seconds`. The benchmark compares `settled_seconds`.
- **The bounds** take undeclared edges as hard, and then drop all soft edges, whose waits an early failure can end.

## The generator

The first version gave every leaf a recharge of up to 10% of its budget. The site then ran 5% over its rating, which trips after 120 s, and the recharge repeated after each trip: `true-region.yaml` never served (seed 1, 10 trips).
The recharge below each parent is now at most the 2% that its breaker tolerates. It can rise once Lumen reads meters. For the same reason the reference still trips when its capacity falls, so its times with `power` are too long, and the ratios too low.

## Results

Simulated at a tenth of the full size, for at most 3 h, with a scheduler that has no window, observed edge or meter: `benchmarks/wrong_manifest.py --seeds 1 2 3 4 5`. `benchmarks/wrong_manifest.csv` has each run. Both are from commit `9ac327e6`; the generator has changed since, so these seeds now give other regions. None broke a promise.

| errors | meet the target | serve | ratio where they do | services unserved, of 1,800 | trips | longest collapse, s | `true-region.yaml`, s |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `edges` | 0 of 5 | 0 | | 105 to 631 | 0 | | 1,716 to 3,052 |
| `capacities` | 1 of 5 | 1 | 0.91 | 12 to 1,556 | 0 | 0 to 10,446 | 1,891 to 3,659 |
| `power` | 0 of 5 | 1 | 1.05 | 12 to 1,800 | 2 to 10 | | 3,077 to 4,641, with 0 to 2 trips |
| all | 0 of 5 | 0 | | 123 to 1,702 | 1 to 7 | 819 to 9,914 | 4,186 to 5,327, with 1 or 2 trips |

12 services are on or behind hard cycles. With `edges`, the runs stall; in the one that was examined, on starts that `hang`. Where no collapse occurs, the limits of `true-region.yaml` can make it the slower one.

At full size, seed 1, `true-region.yaml` serves after 3,435 s with `edges,capacities`, and after 5,045 s and 2 trips with all errors. `region.yaml` with all errors had 16,674 of 18,000 services unserved after 2 h, with 2 trips
and a collapse of 4,384 s. That one run preceded the change for instances that start during a collapse.

A drill of 16 machines with all errors and inline services, at speed 50, tripped at 680, 1,720, 2,709 and 3,805 s (real processes; the drill's log). Its simulation did at 672, 1,699, 2,684 and 3,768 s.

## Harder errors, and a second recovery

The runs above precede these additions to the generator: hidden soft cycles of 4 and 6 services, limited paths of 3, starts that hang permanently, and slow services with a needless lookup.
Collapses with passing probes had been left to chance, and 1 of 20 seeds had none. With `--flags='--disable-inference all' --time-limit 5400`, 0 of 5 regions with `edges` then met the target,
with 110 to 619 services needlessly unserved, and 1 of 5 with `capacities`, with up to 1,717.

A second recovery is a `power_cut` of the whole region after the first, compared with the same for `true-region.yaml`. A flag that copied what a first run had learned would have skipped what must survive a real outage.

## Cost

Real CPU time of `lumen simulate`, on a host of 32 cores that other work overloaded.

| run | CPU seconds |
| --- | --- |
| A tenth of the size without the new files: before the model; with it | 8.9, 10.5, 9.7; 9.1, 10.4, 10.3 |
| Full size, `true-region.yaml` with `edges,capacities` | 139 |
| Full size, `region.yaml` with `edges,capacities`, `wait` for `hang` and no collapses: 150,000 concurrent starts, 8,037 simulated seconds, 16.7M events | 309, of which the model took 31 |

The scheduler is what makes runs with errors slow. With about 6,500 starts behind a dependency whose probes fail, `listDuePreemptions` took 60% of 57 CPU seconds, and preempted nothing. The undisturbed region takes 10 s.

A profile showed no single slow function: each search took about 5 ms to list the claims of every blocked start, and one ran each simulated second, although the dependency had no idle instance to make room for.
The claims are now listed only when a candidate is tried, and a search that tried none is repeated after 10 s or the next entry. With `lumen generate --scale 0.1 --errors capacities --seed 3` and `--time-limit 3h`, the search fell from
38.1 to 1.2 CPU seconds and the run from 49.8 to 9.9, with the same final state (one run each, without windows). The two changes were not measured apart.
