# One seeded simulation of the whole protocol

Each package tested its own rules, and `lumen simulate` models consensus and the agents. Nothing ran all the production logic together
under faults. The protocol simulation does. All figures are simulated, on 32 cores, with the commands of docs/testing.md.

Seed numbers and counts date from before commit 0576d3d, which changed the random draws of elections and so every schedule.

The regions come from a small generator of its own, with budgets at or just above the steady draw plus the largest surge.
The expectation was bugs in consensus or freshness. None appeared: every bug in the system was a stall in the scheduler.

| run | failed seeds | cause | change |
| --- | --- | --- | --- |
| 4,000 seeds | 36 | False alarms on soft edges. With protocol events the checker counted no failed attempt. | It counts reported failures, once per generation. |
| | 17 | The test for completion expected groups that need a hung start's limit or a member that always fails, and starts beyond the three-quarter share. | The first two are obstacles in `measure`; the simulation exempts the third. |
| 10,000 seeds | 3 | False alarms: a fast clock ended a 30 s `soft_timeout` 5 to 7 ms early. | The checker allows 500 ppm. |
| | 3 | A start was parked on a machine whose `max_starts` only a group's hold had filled. No entry ever unparked it. | It is deferred instead. |
| | 1 | A partly started `all` group held the capacity that its own dependency needed to restart. | No hold behind a closed gate. |
| 12,000 seeds | 1 | The same, for a dependency with machine scope. | No hold while a member waits for one. |
| | 1 | Seed 6944. | Open. |

In seed 6944 a group member waits for its quorum and holds `start_watts`. Its peer needs a dependency that has died since, and that
dependency no longer fits the budget. The remedy is to stop the waiting member, which `start_timeout` and `lumen retry --force` do.

The three-quarter share had a price too. Under a shared limit of 2, a service whose first start hung never got a second one; [it now does](scheduler-passes.md#two-stalls).

## Mutations

The first failing seed of each bug, in the simulation alone:

| promise | rule removed (seed) |
| --- | --- |
| P1 | dependency gate (91), gate at launch (386), fresh view at launch (202), watermark (3) |
| P2 | budget (1), generation fence (1), charge of a silent machine (7\*), of an absent one (24\*) |
| P3 | one grant per generation (1\*), compare-and-swap (16), inventory (16), wide quorum (5), witness position (7), log sync (1\*) |
| P4 | hard cycle (33), soft edge (4) |
| P5 | cold-start suspension (4), probe's send time (7), read's request time (7), staleness limit (3), no falsely empty answer (3) |
| P6 | dependency of the orchestrator (33), boot from local state (3) |

\* That seed fails to recover, and breaks no promise.

The history alone missed the launch on a stale view through 570 seeds, so the simulation now checks the view at each launch.

## With relays and the default policy

Of 12,000 seeds none broke a promise, and six stalled.

| seeds | cause | change |
| --- | --- | --- |
| 3279, 11519 | An instance became ready and exited before either report committed. The exit replaced the readiness, so the ledger counted a failed attempt, and `max_attempts` ended the retries. | The agent reports such an exit with its own phase. |
| 3227, 7690 | A quorum lost a member, and another start took its power during the backoff. | The capacity is held. |
| 4335 | A group began under a raised budget, lost two members, and the budget fell again. | No schedule helps; exempt. |
| 11295 | The quorum needed a member that always fails, because two others share a machine with `max_starts: 1`. | No schedule helps; exempt. |

## With an operator and plan changes

Sweeps of 12,000 seeds of each kind, at several commits. One cause was a bug in the system; in the others the check of the recovery expected what no schedule can do.

| seeds | cause | change |
| --- | --- | --- |
| 2007106 and 11 more | **P4.** A scheduler that was prepared for the next plan started its soft timeouts when it was built, so waivers came up to 0.6 s early. | They count from the activation. |
| 1001421 | After a handover, a machine that never boots stays charged, as P2 requires. | The check counts that charge. |
| 2000654, 2001811, 2001293, 2001658, 2000803, 2009387 | A group member from an earlier plan waits for a quorum that the last plan cannot form. | The check counts it as a hung start. |
| 9025, 2001620, 2006299 | A oneshot finished, its agent's directory was erased before the report, and no second run is admissible. | The check expects no ready record. |
| 2007858 | The reply to the last change of a budget was lost, so the check judged by the budget before. | It learns the committed budget. |

Counting every waiting member as a hung start would have been simpler. It would also accept a scheduler that gives a lost member's capacity away, which was the bug of seeds 3227 and 7690.
The narrow rule replaced an exemption for all members from an earlier plan.

The mutation `gate_before_watermark` survived 2,000 seeds. The only check of gates followed a power cut of the whole region, and there the ledger's cold start suspends every machine anyway.
Checking each gate as it opens catches it in the 12th seed.
