# Late agents, and the end of postponed suspensions

**Problem.** In a recovery of 40,000 real agents the leader withheld waves and proofs for half of the time. `tests/regression/field/01-late-agents.py` isolates that: with 1,200 machines,
of which 2% are late and one at a time hangs, the recovery stood still for as long as the pauses lasted.

**Invariant.** A late or hung machine delays no grant or lookup on another that does not depend on it.

## Each wait of the whole region

| wait | what a late agent could do with it | now |
| --- | --- | --- |
| The postponement after late heartbeats | Stop waves and proofs for 10 s with each hang | Deleted |
| No wave while any machine is past its timeout | Stop waves for the leader's lag, which late relays raise | Deleted. That machine is demoted, so only the grants that would rest on it wait. |
| The leader's lag extends the timeout | Age every proof by that lag with each hang | Only its part above 1 s counts. A punctual machine is silent for at most 1.25 s, and so has the time for the rest. |
| The drain after a silence | A heartbeat between the timeout and the next sweep canceled the suspension. It may have been old, so all proofs then waited for two more, up to 4 s. | It cancels nothing, unless the leader has lagged or awaits a transfer. |
| The wait for a transfer | The nodes count recent machines at different instants, so late agents put a follower ahead at random. Each hang then stopped all proposals. | The follower must hear more machines than the leader has heard within the whole timeout, [not counting silent streams](bugs/record-94-deaths-beside-a-cut-off-leader.md). |
| Demotions | None of their own, but one entry could hold any number | They share the limit of 2,000 with suspensions. |
| The watermark; proofs of a new leader; pending withdrawals | Delay first grants or proofs by up to the timeout | Unchanged: safety needs them. |

The third to fifth rows were found by reading, and each has a unit test. None was measured alone.

Deleting the lag too was rejected. After a stall of 4 s the leader would suspend every machine, and then prove views that list only those which it has confirmed again.

## The other feedback

- **Dials.** `ComputeDialDelay` was truncated to whole seconds, since a postponed dial waited for the next heartbeat. The end of a delay now makes a probe due, so any delay is exact.
  Rounding at random was rejected: it leaves 1,000 of 2,000 agents without a delay. The cost is that a fallback beside a full link can be too late from 1,500 machines on, not 4,000.
- **Streams.** A starved agent took its own lateness for the silence of its relay, and asked three relays and five nodes at once. It now adds one at a time.
- **Returned grants.** A grant behind a suspension is kept for 4 s, as is a launch whose last check meets a suspension or a stale view. Handing such a launch back to the core was rejected:
  two attempts of one generation would make the records of adoption ambiguous. It waits in place, and the core reviews it, because the view that ends the wait can bring a hold or a stop.

## A late relay

A test on the virtual clock showed what the drills' noise had hidden. Agents left a relay after 1 s of silence, and returned with its first reply, so a relay that kept pausing delayed its group for ever.
Simulated, `go test -v -run TestLateAgents ./internal/rehearsal/simulation/protocolsim`: 3 of 15 agents pause again and again, and run for 1 s in between. A chain of 60 services on the other machines takes 122 s without pauses. Three seeds:

| late | pauses of up to | delay, s: before | now |
| --- | --- | --- | --- |
| No candidate | 2 s; 6 s | 0 | 0 |
| The relay | 2 s | 67 to 71 | 1.4 to 2.1 |
| The relay | 6 s | 22 to 24 | 1.6 to 2.2 |
| Two candidates | 2 s | 69 (one seed) | 1.8 to 3.9 |
| Two candidates | 6 s | A stale view | 2.7 to 3.0 |

A relay now says in its updates that its timers keep being late, and agents avoid it for 2 minutes, as they do one that falls silent twice. The second rule covers a network that fails, and relays of `b72c9077`.
Judging a relay by its round trips was not built: an agent cannot tell a late relay from its own full link, where more streams do harm.

**With all three candidates late the group stays late:** pauses of up to 2 s delay the chain by 105 s, and longer ones suspend a healthy machine. If a fifth of the agents is late at random, that is 0.8% of the groups.
Those agents could move to the leader. That was not built, because on a starved fleet it could send thousands there, and no fleet has measured that.

## Results

Real, one run for each row, at niceness 10 on 26 cores of an AMD EPYC virtual machine beside other work. The drill's agents run at a still lower priority, so on a loaded host
lookups exceed the client's 500 ms, also in the control. `stale_view` is the failure that the coordination causes.

| `field/01`: build | load average | real seconds after the control | failed lookups | of them `stale_view` | failed in the control |
| --- | ---: | ---: | ---: | ---: | ---: |
| `b72c9077` | not noted | 57 | 4.27% | 1,853 | 0.00% |
| Two sets alone | 200 to 1,600 | 53 | 3.51% | 1,861 | 0.10% |
| And the changes of the leader's waits | 200 to 1,600 | -1 | 0.17% | 34 | 0.03% |
| All | 390 to 560 | 3 | 0.55% | 0 | 0.34% |
| All | 80 to 110 | 1 | 0.07% | 0 | 0.00% |

| `field/31`, with a fifth of the agents late: build | load average | real seconds after the control | failed lookups | of them `stale_view` | failed in the control |
| --- | ---: | ---: | ---: | ---: | ---: |
| Before late relays were avoided | 110 to 510 | 6.9 | 3.86% | 53 | 2.19% |
| The same | 180 to 580 | 4.6 | 0.83% | 7 | 0.51% |
| All | 40 to 110 | -1.7 | **0.12%** | 5 | 0.04% |

**The last run misses the target of 0.1%.** No run had an idle host. It also counted 99 suspensions of healthy machines.
A later run, at a load average of 200, had 87 of those and 0.28% failed lookups. Its history shows that no machine without pauses was suspended: all 87 were late agents whose pause had ended under a second before the commit.

The two sets gain nothing in these drills by themselves: they only make it safe to delete the postponement. The bounds on dials and the kept grants need starved agents and queued launches, which these drills lack, and were not measured alone.
