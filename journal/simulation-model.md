# What the simulation models

**Problem.** A full region has 40,000 agents. A ready-set view for each would take 262 KB x 40,000, about 10 GB, and an
hour has 144M heartbeats. The target is 60 s and 4 GiB, with production code making every decision of the leader.

**Choices.** The alternatives were rejected by these estimates, not built.

- An update carries the state of its grants' gates at its ledger index, in place of a view per agent.
- Every heartbeat reaches the real coordinator, but 128 machines share one event. They took 3% of a full-size profile.
- One replica applies the log. A run with faults has a second, so that a new leader inherits nothing from the old one.
- The ledger from before the power cut comes from the real coordinator with instant agents (13% of the profile).
  Writing "all running" directly would be wrong wherever the budgets cannot hold everything.

**Profile.** `BenchmarkGeneratedRegion/scale=1` with the first, shorter workload and no checker, 81 s of CPU on a 2-core
machine at load average 20: choosing waves 23%, the scheduler's tracking 21%, timer heaps 10%, the state machine 9%,
the liveness sweep 6%. No single function dominates. The present workload with the checker took 94 s under heavier
load and 69 s at a load average of about 4, which misses the target.

**Wrong guesses.**

- The first workload had a bound of 1,052 s. With longer starts and 125 W of `run_watts` per machine, its budgets still
  added only 2% (1,557 s against 1,529 s with 100 times the budgets, 2,000 machines). At 150 W they add 23% (1,874 s).
  With 200 machines the effect ranged from 1% to 92% over three seeds, so small regions are poor for tuning.
- A modelled agent's view first advanced only with a freshness proof, which added a false second to a cold start.

**What the random regions found.** The generated regions passed. Tiny ones with the tightest limits found:

- Crash loops of a service with one ready instance starved lower ranks indefinitely.
- A quorum that lost a member waited 150 s, because a higher rank expected the surviving start to finish.
- A backoff ended early after a failover. It showed as `serving_seconds` below `bound_seconds`, and only because the
  new leader had its own replica.
- A stall was reported while a long failing attempt held the limit that other work waited for.

A quorum that needs members whose every attempt fails forms only if their attempts overlap. The measures count its
other members as startable; the property test does not generate this case.
