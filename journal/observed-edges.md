# Recovering despite undeclared dependencies

**Problem.** With 5% of the hard edges omitted, [no simulated region served](true-scenarios.md#results): premature starts hung, or held the capacity of what they waited for.
[The manual](../docs/scheduler.md#observed-dependencies) has the rules. This page has their reasons.

## Three levels of evidence

| level | where | may do | why not more |
| --- | --- | --- | --- |
| A lookup | The leader's memory; heartbeats repeat it | Hold the siblings, raise the target's rank | Services also ask for what they do not need, and one `getaddrinfo` already repeats its query. |
| A late or failed start after it | The ledger | Also preempt, excuse, waive on a cycle, change the admitted set | It can still be a slow start with a needless lookup, so trials test it. |
| None | The leader's memory | Preempt when the whole region is idle; one retry after another service has become ready | A slow start looks the same. |

A wait closes the scheduler's own gate of the service. Passes, groups, replacements, retries and the forecast already follow that gate, so none needed a rule.

## Options

Simulated with `lumen generate --errors edges --scale 0.1`, seeds 101, 102, 105, 106 and 110 to 115. The ratios are to `true-region.yaml` without inference. Each row changes one thing.

| variant | `settled_seconds`: mean, worst | priority 0: mean, worst | preemptions, median |
| --- | --- | --- | ---: |
| Base | 1.035, 1.10 | 1.24, 1.61 | 255 |
| Waiting starts yield only in an idle region | 1.038, 1.10 | 1.25, 1.61 | 111 |
| Overdue starts without evidence yield at once, if any edge has been observed | 1.190, 1.40 | 1.35, 1.78 | 1,474 |
| Only observed edges raise a rank, and no lookups | 1.040, 1.09 | 1.26, 1.49 | 286 |
| A repeated lookup is late after a quarter of the estimate | 1.031, 1.08 | 1.20, 1.47 | 330 |
| A premature start is restarted as soon as its target is ready | 1.027, 1.07 | 1.16, 1.37 | 353 |

- Early yields without evidence were a wrong guess. True durations vary by a factor of 2 around the estimate, so they mostly hit starts that were about to finish.
- Earlier lateness gains little. It would waive soft edges for any real service that polls an optional peer while it starts.
- An immediate restart costs nothing in the scenario, where a waiting start has done no work. A real one may have replayed a log before it asked.
  It is therefore limited to what priority 0 needs, and to starts that asked in the first quarter of their usual duration.

**A single lookup is weak.** The first measurement on 20 other seeds (1001 to 1020) met every target in 14. The worst ratios were 1.27, 1.54 for priority 0, and 1.49 in the second recovery.
Several misses were slow services with one needless lookup: held for a whole start, then restarted, and then stored as an edge. At full size that doubled the time of priority 0.
Such a lookup now holds the siblings for a quarter of a start, and its edge is dropped if the start finishes. On seeds 1005 and 1006, priority 0 went from 1.54 to 1.11, and from 1.36 to 1.16.

## What the searches found

`TestLivenessWithUndeclaredEdges` omits two thirds of the edges of regions without slack. The first version stalled in 12 of 1,000 such regions.

- A trial took back the capacity that its service had just yielded, while the target, which had failed 3 times, ranked last. A yield now cancels the trial, and early trials wait while any instance lacks capacity.
- A group that lacked room was no waiter, because each member fitted alone.
- A group whose members time out in turn was always forming, and so never waited.
- A start that became overdue caused no review.

In generated regions, a completed `oneshot` did not count as a success, so its failing siblings stayed last for 27 minutes.
And a target that waits for an observed edge at first did not count as on time, which the checker reported as an early waiver (P4).

With every lookup hidden behind a forwarder (`simulation.Config.HidesLookupSenders`), one large service explained away the lookups of small ones, which then hung permanently. Those starts are now restarted without an edge.

An instance that had once lacked a domain's power stayed its waiter while it waited for something else, so each overdue start there yielded whenever the region was idle. A review now checks that the refusal still holds.
This was a wrong guess at the cause of the stalls at full size below, but a small test confirmed the bug.

## Results

[The manual](../docs/performance.md#undeclared-dependencies) has the 20 seeds, measured at `426d6908`. All figures here are simulated, on a host of 32 cores that other work overloaded.

| run | result |
| --- | --- |
| Full size, seed 201, which had exposed the single lookups, at `72a9c149` | 1.06 times the reference, and 1.04 for priority 0; 715 true edges and 8 false ones. An earlier run took 287 CPU seconds. Stragglers of 4 services end as stalls. |
| The same with `--disable-inference windows` | 1.01 and 1.04, without a stall: windows preempt and hold those stragglers |
| True manifests of all 15 profiles, at scale 0.1 (seed 1) and 0.002 (seeds 1 to 4), before windows | At most 1.8% later than before observed edges, and no preemption |
| Every lookup behind a forwarder, seeds 102 and 110 | 1.22 and 1.27; priority 0 at 1.54 and 1.25; precision 0.88 and 0.81 |
| `max_attempts: 3` for every daemon, seeds 101, 102 and 110 | 1.03 to 1.09 |
| No evidence at all, and `wait` for `hang`, same seeds | 1.46 to 1.54; priority 0 at over 3 |

**What stands in the way.** A core service often has a soft edge to a late one, which the true manifest breaks because it closes a cycle. If an omitted edge hides that cycle, the core service waits for its whole `soft_timeout`.
The omitted edge gives no evidence in time, since its dependent cannot start yet, and none at all if its target is ready by then. The next recovery then waits again. Only an observed cycle may justify a waiver, so this remains.
