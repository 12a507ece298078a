# Preparation: its record, and which instances get spare capacity

## Problem

In a deep graph most of a recovery is a wait for a chain of dependencies, while the budgets lie idle. Part of many starts needs no dependency.
The aim was 1.5 times the speed of the first release and 2 times that of `eager`, with half of each start prepared. **Every share here is an assumption**: no real fleet was measured.

## The record

| option | result |
| --- | --- |
| A phase of the instance's record | It needs a second generation, and every reader of "open" (discovery, stops, moves) needs an exception. Not built. |
| A record of its own, under an ID that names its instance | **Chosen.** Grants, reports, inventories, adoption and fences carry it unchanged. It takes the last [replacement](replacement.md) number, so a replacement cannot be prepared. |

The agent runs it as a `oneshot`. The ledger and the agent each hold back the start until its exit.

## The order

Each pass chooses its starts first. Preparations take what is left but a tenth. First come the `min_ready` instances of the services with the longest remaining path, then all others.

Simulated: 13 profiles of `lumen generate --scale 0.04 --seed 701`, an assumed share of 0.5, and the geometric mean of the speed relative to that order. No preparation at all gives 0.847.

| design | speed |
| --- | --- |
| Keep 1/50 of each budget for starts, or 1/4 | 1.004, 0.985 |
| Whole services, without `min_ready` first | 0.999 |
| The earliest forecast start first | 0.997 |
| The longest path through the service, then the longest preparation | 1.001 |
| After `min_ready`, the latest forecast start first | 0.998 |
| Preparations ahead of starts beyond `min_ready`, keeping 1/4 | 0.985 |
| Preparations do not count toward `max_dependent_starts` | 1.040, nearly all from `dependent-limits` (2,791 s to 1,679 s) |

The guess that the order among preparations matters was wrong. Where a budget binds, a preparation moves work and removes none. Where the chain binds, every order has prepared the chain in time.
The last row was not adopted, because a preparation is to pass every check of a start but the wait for its dependencies.

## Preparations ahead of starts

The table above suggested that preparations should never pass a start. That was wrong too: its variant kept a quarter of each budget from them. A preparation has no steady draw, so it is cheapest before `run_watts` have shrunk the headroom.

Mean simulated seconds at scale 0.1, seeds 1 and 2, with an assumed share of 0.5. The switches are in commit 6534f94.

| design | mixed | site | steady | leaf | long-chain | disk-domains | late-dependency |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Only what the starts have left | 1,704 | 2,916 | 2,459 | 3,158 | 2,004 | 1,973 | 2,512 |
| A: ahead of every start that has slack, and none of the last 0.9% | 1,636 | 2,727 | 2,053 | 2,826 | 1,991 | 1,836 | 2,138 |
| A, only while the budget needs longer than the longest chain | 1,702 | 2,720 | 2,047 | 2,768 | 1,992 | 1,811 | 2,125 |
| B: A, only while it needs half as long | 1,644 | 2,720 | 2,046 | 2,762 | 1,991 | 1,824 | 2,123 |
| B, also for the last 0.9% | 1,644 | 2,724 | 2,054 | 2,799 | 1,981 | 1,802 | 2,113 |
| B + starts leave power idle | 1,644 | 2,720 | 2,048 | 2,889 | 2,004 | 2,132 | 2,093 |

Going ahead gains 9% in the geometric mean. The conditions gain too little, so the scheduler has none of them. Three limits were added for safety:

- Preparations still hold at most nine tenths of a headroom, and starts use the rest. They wait only while preparations are a fiftieth of it below that, since in a large domain one ends between any two passes. That margin was not measured alone.
- One that draws more than its start does not go ahead.
- Nor does one of a service whose preparations are mostly overdue. Each round of them would otherwise hold the budget for a whole `timeout`.

Under machines' `max_starts` nothing gains: 2,557 s without preparation, 2,551 s with it, and 2,548 s with the shortest first (seeds 1 to 8, commit b1a047a). A preparation needs the same slots.

[The aim was missed](../docs/performance.md#preparation), and the [bound that counts the work of preparations](tight-bound.md#tightening) shows that no order reaches it in these profiles.
The default is still 22% above that bound. In `site-power` at full size, half of each start gains no more than a quarter; the cause was not found.

## Preparations that hang

Only a `timeout` interrupts a preparation, so one without it can keep its charge for good. The first rule trusted a service once one of its preparations had exited. Its other instances can still hang, and then block unrelated starts.
Now those without a `timeout` share only the surplus of each budget, which no start needs. That costs 3% in the runs above, and 14% in `long-chain`, and nothing with a `timeout`.
