# Durations from earlier recoveries

**Problem.** `start_estimate` is a guess, and often just the default of 30 s. What a node had learned was lost in the power cut, before the one recovery that needed it.

| where to keep them | objection |
| --- | --- |
| In the plan | An operator must remember to apply them, and each update sends a new plan to every agent. |
| In a file on each node | A second disk format. A replaced node has none, so the order would depend on who leads. |
| **In the ledger** | Two numbers per service in each snapshot. Only this was built. |

**What is timed.** The first version averaged the starts that had finished. Of 10,000 concurrent starts those are the shortest, so it now times the first 64 *grants* and counts the unfinished ones by their age.
It also used the local clock, under which a node that replays its log sees every start take no time. It now uses ledger time.
A drill's untimed first start records nothing, and neither does a restart beside running instances.

**Gain.** Simulated, as the percentage by which `serving_seconds` exceeds the tight bound; the mean of five profiles with a binding budget, at scale 0.2 with seeds 1 to 3.

| | without records | with |
| --- | ---: | ---: |
| Generated estimates; the records are the true means | 18.6 | 18.2 |
| Every estimate is 30 s; the records have a log-normal error of 0.2 | 21.1 | 19.5 |

The expectation was several points. Under a budget, the order depends more on watts and warmups, which are declared, and a large service reveals its duration long before its bulk starts.
[performance.md](../docs/performance.md#start-order) has the full size. Only `machine-limits` gained there, until [fewer quotas were postponed](start-order.md#round-5-machine-limits).

**Not built: a duration per instance.** It would let a service under `max_starts` begin with its fastest instances, as `bound_seconds` does. Nothing shows that the same instances are fast in two real recoveries, and
a generated scenario would reward it only by repeating itself.
