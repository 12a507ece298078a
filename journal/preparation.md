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

The guess that the order matters was wrong. Where a budget binds, a preparation moves work and removes none, so only capacity that was idle counts. Where the chain binds, every order has prepared the chain in time.
The last row was not adopted, because a preparation is to pass every check of a start but the wait for its dependencies.

## Preparations that hang

Only a `timeout` interrupts a preparation, so one without it can keep its charge for good. The first rule trusted a service once one of its preparations had exited. Its other instances can still hang, and then block unrelated starts.
Now those without a `timeout` share only the surplus of each budget, which no start needs. That costs 3% in the runs above, and 14% in `long-chain`, and nothing with a `timeout`.
