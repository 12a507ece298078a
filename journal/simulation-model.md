# What the simulation models

**Problem.** A full region has 40,000 agents. A ready-set view for each would take 262 KB x 40,000, about 10 GB, and an
hour has 144M heartbeats. The target is 60 s and 4 GiB, with production code making every decision of the leader.

**Choices.** The alternatives were rejected by these estimates, not built.

- An update carries the state of its grants' gates at its ledger index, in place of a view per agent.
- Heartbeats reach the real coordinator, but 128 machines share one event.
- One replica applies the log. A run with faults has a second, so that a new leader inherits nothing from the old one.
- The ledger from before the power cut registers each machine with the instances that the scheduler's reservations admit.
  Writing "all running" would be wrong wherever the budgets cannot hold everything.

**Profile.** A full-size `mixed` run took 77 s of CPU time, and the other profiles up to 130 s. No function dominates: each of
5M events reads a dozen tables at random, and the hottest lines are single loads. The figures are from CPU profiles on a 32-core AMD EPYC virtual machine;
[performance.md](../docs/performance.md#the-cost-of-scheduling) has the totals.

| change | effect |
| --- | --- |
| The initial ledger from registrations, not from a run with instant agents | 13.7 s to 3.6 s |
| The checker and the measures on the second core | 6 s off the first |
| The follower's replica too, and only while a fault is left | About 20 s of `unreliable` was the follower's |
| [Cheaper passes](scheduler-passes.md#the-cost-of-blocked-tasks) | `dependent-limits` now costs what `mixed` does; it was 1.7 times |
| Starts in the order of their IDs, one overdue timer per wave and service, no event per acknowledgement, fewer idle heartbeats | Not timed alone |
| Huge pages for the heap (commit 4aee244, removed) | 41.9 to 49.6 s of wall time, against 43.9 to 49.8 s without |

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
