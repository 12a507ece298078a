# A lower bound with power and start limits

**Problem.** `bound_seconds` ignores power. On `site-power` at scale 0.05 it is 1,299 s and a simulated run took 3,464 s, which says nothing about the scheduler.

**Why not plain energetic reasoning.** A constant weight in one window lets `run_watts` count only after each start's latest position, so it misses the shrinking headroom. The 1% slack
is also 21,000 instances at full size, more than a whole leaf or machine, so no single one of those gives a bound. Hence prices that vary in time, over groups of domains, and one rank over all machines.
[The argument](#the-argument) is below.

**Finding prices.** Any prices are valid, so the search is a heuristic on a sample of 1,000 starts. Bounds in seconds; the last two columns use earlier, lighter versions of those profiles at scale 0.05.

| search | 19 equal starts (optimum 150) | a long tail (optimum 600) | `site-power` | `leaf-power` |
| --- | ---: | ---: | ---: | ---: |
| Gradient steps on the weights of time windows | 58 | 330 | 1,817 | 1,473 |
| Multiplicative weights, one start at a time | 59 | 330 | 1,821 | 1,474 |
| The same with 10 times the steps | | | 1,823 | 1,475 |
| Multiplicative weights, probing a later deadline in each round (chosen) | at least 112 | at least 540 | | |

The first guess was that the gradient steps did not converge on the tiny regions. That was wrong: the prices were sharp peaks, good for one deadline and useless just after it.
On large regions two different searches and more steps agree within 1%, so the remaining gap lies in the relaxation, not in the search.

**Against exact optima.** On 619 feasible random regions of 5 or 6 instances, the bound averaged 89% of the optimum and exceeded `bound_seconds` in 445. It exceeded no optimum.

**What it misses.** It takes one pool at a time, and a dependent's release does not move when its dependency waits for a shared capacity. On `mixed`, `unreliable` and `service-limits` it equals `bound_seconds`.
Soft edges on cycles did not count at first, since a plan may choose which to break.

**Results** with seed 1, from `go test ./internal/measure -run '^$' -bench TightBounds -benchtime 1x`:

| profile | scale 0.05: `bound_seconds` | tight | full size: `bound_seconds` | tight | priority 0 |
| --- | ---: | ---: | ---: | ---: | ---: |
| `mixed` | 1,328 | 1,328 | 1,827 | 1,827 | 921 |
| `site-power` | 1,299 | 2,615 | 1,827 | 2,950 | 921 |
| `steady-draw` | 1,128 | 2,057 | 1,500 | 2,269 | 722 |
| `leaf-power` | 1,228 | 2,336 | 2,193 | 2,623 | 917 |
| `machine-limits` | 1,312 | 2,479 | 1,743 | 2,496 | 864 |
| `service-limits` | 2,236 | 2,236 | 2,864 | 2,864 | 1,533 |
| `dependent-limits` | 1,326 | 2,239 | 1,827 | 2,903 | 921 |
| `deep-graph` | 1,660 | 1,660 | 2,371 | 2,371 | 928 |
| `unreliable` | 1,238 | 1,238 | 2,254 | 2,254 | 806 |

At full size both bounds together took 0.3 to 2.2 s of real time on one core of a shared 2-core machine. A run computes them in the background.

## Tightening

The gain of the bound, in the geometric mean of 7 profiles at scale 0.1 with seeds 1 to 3, or for soft edges of 12 profiles at full size with seeds 1 and 2. The switches are in commit 6534f94.

| change | gain | kept |
| --- | ---: | --- |
| 768 prices instead of 256 | 0.4% | yes |
| A sample of 6,000 starts; 30 rounds instead of 12 | 0.1%; 0.0% | no |
| A service's starts follow its dependencies' `min_ready`, wherever the prices put that (commit b9d1ee7) | 0.0% | no |
| The same with 255 cells and 64 rounds | 0.4% | no: 270 lines |
| Soft edges that no minimal set breaks | 0.5% | yes |
| All soft edges that the plan keeps | 1.6% | no: it would hide a poor choice of edges |
| Tails that include the rounds of a start limit (2 profiles, seed 1) | 0.0% | no |
| A preparation counts toward its service's start limit before `min_ready` (`service-limits`, seed 1, half prepared) | 10.8% | yes |

Pricing the hard edges was expected to gain most. It raised the cost of a schedule by under 1%, even after 128 rounds.

With preparations the bound at first left their work out, and was far too low: 1,977 s for `site-power` with an assumed half of each start prepared (seeds 1 to 3). With that work it is 2,429 and 2,439 s for seeds 1 and 2.

## The argument

[The calculation of `bound_seconds`](../docs/measures.md#the-bound) gives each instance a *release*: the earliest launch of its successful attempt. Along hard edges, each service also
gets a *tail*: the least time from its first reaching `min_ready` to the end. `tight_bound_seconds` is the largest of `bound_seconds` and two more bounds.

**More soft edges.** An edge that closes a cycle with hard edges alone is broken in every plan. A minimal set breaks no edge that lies on no cycle without those, so under `break_cycles: minimal` the releases count it too.

**Preparations.** The part of a start that can be prepared runs at some time after the boot, in one command or the other. It is priced as a start of its own, at the lesser of the two draws, with no steady draw.
The queues are computed a second time with whole starts that are released at the boot.

**Queues.** A limit of *m* starts can be imitated by one preemptive server of *m* times the speed. On such a server, shortest remaining time first has
finished the most starts at every instant, which bounds the *k*-th ready time under that limit for each *k*. Machines partition the instances, so the 99th
percentile of these times over all machines is a bound. The same holds for services.

**Prices.** A *pool* is one `max_dependent_starts`, or the summed headroom of disjoint domains: a whole level of the hierarchy, its most loaded half, its
most loaded quarter, and so on. To show that no schedule is serving at time *T*:

1. Give each moment before *T* a price of at least 0, with a total of 1. A schedule within the pool's capacity costs at most that capacity.
2. An instance pays for `start_watts` until its warmup ends and for `run_watts` from then until *T*. It pays at least the cost of its cheapest launch between its release and *T*.
3. In each service, `min_ready` instances must also be ready a tail before *T*. Those to which this adds least are chosen, after all that are outside the pool.
4. Any other instance may pay a fixed price instead of starting. That price is refunded for 1% of the startable instances, less those that cannot be ready by *T*.
5. If the sum exceeds the capacity, *T* is too early, and so is every earlier time.

The argument holds for any prices; a constant price in one window is classical energetic reasoning. Multiplicative weights find good prices on a sample, and the sum is then taken
over all instances. `priority0_bound_seconds` uses the same argument for `min_ready` of the priority 0 services and their hard dependencies alone.
