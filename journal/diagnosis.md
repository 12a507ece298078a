# Diagnosing a recovery without slowing it

The first `lumen status` visited all 2.1M instances under the lock that also guards grants and heartbeats. Every client call that only looked for the leader did so too.

## Options

| option | finding |
| --- | --- |
| Keep the counts and root causes current with each entry | Not built. One ready record can change the cause of thousands of services, and the leader would pay with nobody watching. |
| A second state machine for readers | Not built. It doubles the work of every entry. |
| Copy the flat arrays under the lock, and derive a ledger from the copy | Chosen. The lock is held for 2 ms, because the buffers are allocated and touched before. The diagnosis can use the ledger's own checks. |

Callers share one diagnosis, and finding the leader needs none.

## Cost

Real, at full size, 15 minutes into a simulated recovery (`go test ./internal/inspect -run '^$' -bench Steps -scale 1`). A service's instances are scattered over
40,000 machines, so the time goes to cache misses in the tables of machines.

| version | diagnosis | explain of the site | measured |
| --- | --- | --- | --- |
| First | 493 to 578 ms | 276 to 341 ms | wall time, 32 idle cores, 3 runs |
| With a compact table of machines | 404 to 577 ms | 277 to 423 ms | the same, alternating |
| Counting by ranges of machines in parallel; scanning instances by ID | 460 ms | 171 ms | CPU time, 2 loaded cores, 1 run |

The gain of the compact table is within the noise. With 16 full-size simulations in one process, the slowest status of that version took 2.3 to 2.5 s, which
prompted the third. Its wall time on idle cores has not been measured.

## What counts as a stall

By the plain definition a full-size region is always stalled: 0.5% of the generated machines never boot, and an alarm that is always on tells nothing.
Dead machines and broken instances are therefore stalls only where a service needs them, or beyond 1% of the instances. Healthy work that waits always counts.
The headline is `STALLED` only when nothing else moves, since one late machine would otherwise hide that 99% of a recovery is on time.

A crash loop changes the ledger every minute, and would look like progress for ever. Attempts after the third failure do not move an instance's time.

## Hundreds of stalls in a healthy recovery

A simulated full region showed 828 stalls at 15 minutes. The first guess was that they were false. At a tenth of the size nearly all were true ones: late machines and slow starts
that keep no service below `min_ready`. A longer timeout would hide real stalls, and was not built. More than five of one kind now share a row, and that region shows 23 at 16 minutes, with a newer scheduler.

## Copying the counters

In a profile of the full-size drill, recounting the copied ledger took 1.2 of the 2.0 s of CPU time under `Diagnose`. The copy now includes the counters.
On 2 cores, a diagnosis fell from 460 to 363 ms of CPU time, and the time under the lock rose from 2 to 5 ms. Each is one run, and the ledger's layout changed between them, so the gain is not isolated.

## Observed edges and windows

**Problem.** `status` called a start that waited for an undeclared service slow, and advised a higher limit in a collapse.

The diagnosis visits services in the plan's order, which observed edges do not follow. An undeclared dependency is therefore a blocker of its own, and never a stall: its target's blocker is one if need be.
Only `explain` follows the edge to that root cause. A second order with the observed edges would have attributed the waiting counts too, but it has cycles, and was not built.
The first version forecast "serving in about 43s" during a drain. A collapse and an undeclared dependency now count as waits with no known end.

`lumen dependencies` prints each whole `depends_on`, since a list of additions cannot be pasted beside a flow list or an alias. It leaves out the edges on suspected cycles, which would have their services refused.
In a drill of 18,000 services, its 677 lines were pasted and applied, and only the 3 edges on cycles remained.

Real, three calls each on a busy host of 32 cores, against drills with inline services:

| region | observed edges | `lumen dependencies`, s | with `--json`, s | `GET /v1/dependencies`, s |
| --- | ---: | --- | --- | --- |
| 40 services, 2,100 instances | 4 | 0.04 to 0.07 | 0.04 | 0.01 |
| 18,000 services, 60,000 instances | 700 | 0.11 to 0.13 | 0.09 to 0.14 | 0.03 to 0.07 |

With 2.1M instances (`BenchmarkSteps/wrong-manifest -scale 1`, a simulated state), the answer took up to 0.12 CPU seconds, after the diagnosis of 0.3 to 1 that it shares with `status`.
