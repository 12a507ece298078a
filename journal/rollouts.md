# Checking the order of a small region by rollouts

**Problem.** The [rules of the default policy](start-order.md) treat starts as a fluid at one bottleneck. A small region is no fluid: one early steady draw can turn one round of starts into five.
Three hand-written regions, now in `order_test.go`, showed it. Simulated seconds:

| region | c7effc4 | `eager`, `critical-path` | now |
| --- | ---: | ---: | ---: |
| A large steady draw goes before long starts | 2,001 | 411 | 411 |
| Long starts go last | 641 | 401 | 401 |
| The only service leaves a quarter of the budget to others | 6,001 | 3,001, as they are now | 3,001 |

## Designs

| design | result |
| --- | --- |
| The rules alone | As above. They cost one sort of the services, whatever the number of instances. |
| Rollouts for every region | A rollout visits each service's starts on each machine. A search has 200,000 steps, so as not to delay a pass, and one rollout of the full region needs over ten times that. |
| **Rollouts up to 3,000 instances, with the rules' order as the first candidate** | Chosen, in commit b54d619. The other candidates resemble the reference policies, and up to 100 random moves improve the best. |
| Leaving power idle by a rule, in large regions too | Removed in commit 6527043. It gained 0.7 points in the mean, and lost 3 on a long chain. [A second attempt](start-order.md#round-6-the-distance-that-remains) did no better. |

So both designs stay, each for its size. The rules' order is kept unless another is 2% better, or 5% with several priorities, because the model's durations are estimates and it weighs only priority 0.
Idle power must gain another 5%, for the first reason. The runs that chose these margins and the search's limits were not recorded.

## What random regions found

`benchmarks/small` compares the default with the best of the three reference policies, in 2,000 regions. Each row is a new set of seeds, so each failure was found before its fix.

| first seed | after | over 15% behind | worst ratio | with `-sigma 0.4` | its worst |
| --- | --- | ---: | ---: | ---: | ---: |
| 100001 | The first rollouts | 4 | 1.37 | 9 | 1.40 |
| 200001 | | 3 | 1.52 | 7 | 1.61 |
| 300001 | The first fix | 6 | 1.54 | 7 | 1.47 |
| 500001 | The second fix | 5 | 1.34 | 12 | 1.48 |
| 600001 | | 6 | 1.66 | 9 | 1.43 |

1. The model expects an unconfirmed machine in 30 s. One was confirmed 0.2 s later, and the order stood until the next ranking. Rollouts now repeat when half of such instances are confirmed.
2. A service may take a whole capacity once it is its only user. Its parked instances were not told, and waited for a start of 400 s on their machine.
3. The only unfinished service of a machine left a share of its `max_starts`, because others were starting elsewhere in its domain (seed 601117). Seed 600389, at 1.50, was not explained.

Two kinds of loss remain. The model keeps each share as it is at the beginning, and its `barrier` waits for starts and not for readiness, so it can miss an order that `barrier` finds (seed 101915, 1.37).
And with wrong estimates any order can be unlucky: in seed 200852 with `-sigma 0.4`, a start of an estimated 400 s takes 840 s, and `eager` is slower still.

[performance.md](../docs/performance.md#small-regions) has the result on further seeds.
