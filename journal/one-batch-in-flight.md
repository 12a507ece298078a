# One batch in flight, and messages that carry state

## Problem

The leader must turn up to 350,000 reports a second, nine in ten of them retries, into a log, and choose grants against a state that
those reports keep changing. Retries must not multiply work, and a failover must lose nothing that an agent knows.

## Options

These were compared on paper.

| option | objection |
| --- | --- |
| One entry per command, pipelined | 4.2M entries for one recovery. The scheduler needs a speculative copy of the state, and must repair it after each rejected grant. |
| Batches on a timer | Adds its interval to every hop of a dependency chain when idle, and still needs the speculative state when a commit is slower than the timer. |
| One batch in flight | A ready record and the grants that it allows take two commits instead of one. |

With one batch in flight the scheduler always sees the exact state, batches grow with load by themselves, and a sync takes about a millisecond, so
the second commit is not noticeable.

## Two batches in flight

Commit `bda7780` lets a batch of reports follow the batch in flight, so that syncing overlaps applying; `8d8c568` removes it. Real, on 32 cores, through
2,000 agents at 500,000 records/s:

| batches in flight | acknowledged/s | p99, ms | entries |
| --- | ---: | ---: | ---: |
| 1, three runs | 473,000 to 478,000 | 209 to 309 | 61 to 82 |
| 2, one run | 462,000 | 360 | 119 |

At that rate nearly all of an entry's 40 ms is applying it, so there is little to overlap, and a second entry only waits behind the first. Lower rates were not compared.

## State instead of events

An agent's request holds every unacknowledged instance state. The leader's update holds every change after the index that the agent
acknowledged, as values. So the newest message replaces all others: each queue is one slot, there is no retransmission logic, and a new leader
needs nothing from the old one. The cost is that a change is sent again until it is acknowledged.

## Plain bitmaps

The ready set is a plain bitmap, not a Roaring bitmap. In mid-recovery it is dense and scattered, where Roaring stores the same 262 KB, and its
hot operation is a test of one bit. A delta lists IDs until that would be larger than the bitmap.
