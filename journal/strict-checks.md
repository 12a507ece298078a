# Fixing what weakened checks had excused

## Problem

[The large sweeps](seed-sweeps.md) ended with no failing seed, partly because checks had changed. One workload was removed under a new assumption, one stall was accepted,
and a collision of indexes got only a warning. Each is now fixed in the product, with an explicit test and a mutation. The options were compared on paper unless they have figures.

## A machine without a gate (seed 20,019,190, P2)

A shared feed freed the watts of a machine. It booted, its normal scheduler started instances before the agent registered, and Lumen's next start exceeded the budget.
A fence agent has the same gap, and there the original of an `after_fence` service would also run beside its replacement.

| option | result |
| --- | --- |
| Assume that every scheduler is behind `lumen gate` | The ledger assumes that nowhere else. |
| Free nothing after a handover | Every region with a normal scheduler would lose the feature. |
| **Free only what waits for Lumen after a boot** | Chosen: gated instances, machines that Lumen owned, and machines on which the gate ran in their last boot. |

The ledger did not know the third kind: only a rebooted machine reported its gate, and `lumen gate` left no mark if it was already open. Now both do, and no format changed.
An operator's fence still frees everything, as in the first release.

## A declared instance on a replacement's port (seed 20,002,670)

| option | result |
| --- | --- |
| Refuse the change | A replacement lives until its machine reboots, so one conflict would stop a periodic import for that long. |
| Stop the replacement at the activation | A routine change takes a service below `min_ready`. |
| Stop it only once another is ready | With no other host, the stall remains. |
| **Start another, and stop it when that is ready or overdue** | Chosen. The region ends as a cold start under the new plan would. |

This is the one case, besides `unready_timeout`, in which Lumen stops an instance that has been ready. The plan change causes it, `apply` says so, and the ledger checks the conflict.
The exemption had hidden a second stall: a plan that sets `replace: never`, and needs the original with `scope: machine`. The rule that replaced the *declared* instance behind such a port is gone.

## The index of a replacement

With `n` declared instances, the first replacement had index `n`, which is what the next declared instance gets.

| option | result |
| --- | --- |
| The ledger allocates a free index | A declared index is fixed by the manifest, so growth reaches any small number. |
| Treat the index like the port | Adding an instance would restart a healthy one, and the ledger sees no start in standby. |
| 20,000,000 times the number, plus the original's ID | Traces and the checker do not know IDs. |
| **The same with the original's ordinal** | Chosen. `LUMEN_INDEX`, discovery, commands and traces agree, through any plan change. |

An earlier attempt was dropped because agents discarded ordinals to save memory. But after many changes the ordinals are part of the encoded plan, which an agent holds anyway.
The price is names such as `auth/20000003`.

## A group that needs one particular member

With `start_together: true` and capacity for only a quorum, each retry took the members with the lowest indexes. It now takes those with the fewest failed attempts.
`TestLivenessWithNeededMembers` gives each group a random needed member, and fails without that rule.

There is no retry if the members wait forever and have no `start_timeout`. Two designs for that case were rejected:

- *Stop an overdue member, and start another.* Lumen cannot tell that member from one that replays a log, and the manifest's format promises never to stop such a start.
- *Reserve power for all members.* The reservation would outlast a hung member or dependency, and so stall unrelated services in regions whose manifests are right.

`start_together: all` declares that need, and `lumen check` then verifies the capacity. Without it, the wait is a start that hangs.

## Restarts that do not fit

About 1% of the tight regions lose an instance that fits in no order beside the survivors. Only a stop of a ready instance or an exceeded budget would help, and keeping room
[costs up to 124%](blocked-starts.md). So the wait stays, but these regions are no longer exempt. The run must have started all that still fits, and must recover fully once the budgets hold any restart.
`lumen check` now names each domain whose budget does not.

## What the stricter checks found

| check | fault | fix |
| --- | --- | --- |
| All that fits must start (region 200,803 with preparations) | A start whose local dependency did not return held the power or `max_starts` that its own siblings needed. No start was preempted for its own service. | Only members of an incomplete quorum are spared. |
| Needed members (regions 202,815 and 203,562) | A member of a `start_together: all` group held the power of the dependency that the needed member waited for. It had its quorum, so it was not blocked. | Once overdue, it is preempted for that dependency. |
| Needed members (7 of 27,000 regions) | A `start_together: all` group began although the reservations refused a member, and then held what the reserved start needed. | It begins only if they permit all members. |
| Protocol seed 10,042,997 | Blocked starts filled their service's share, and a crash loop always had a use for the rest. | They are preempted for a sibling. |
| Protocol seed 20,043,831 | An `after_fence` original kept its reservation beside its own replacement, and left a dependent out. | It is reserved last. |
| Region 500,222 | A bug of that fix: under another order, the hold of a group judged each member alone. | They are judged together. |
| Region 538,127 | A blocked start survived what looked like an outage, became ready and locked a restart out. | Its dependency waits for that machine, as for any silent one. |
| Protocol seed 20,550,598 | A service got no slot, because its `soft_timeout` had not passed, and that runs only for a replacement. | Its hard dependencies suffice for a slot. |
| Protocol seeds 20,031,172 and 20,031,667 | A bug of the first fix above: the boot of a fenced machine cleared its gate without charging it again. | The charge follows each change of that flag. |

## Checks and mutations

| check | finding |
| --- | --- |
| `mayLockOut` | An open grant now excuses a missing replacement only if its process lives, and its priority is the same or higher. |
| A quorum that cannot form (seed 2,540,296) | The check was wrong. It required 8 attempts of a member that took turns with a crash loop under `max_starts: 1`. Those turns now count, up to the member's own number. |
| `dead_answer` (seed 25,051,100) | The model was wrong, and the check is unchanged. A real agent probes what it adopts before it ends a suspension. The simulated one did not. |
| `lacksPowerOfReplacements` (seed 20,052,874) | The check was wrong, and **accepts one more case**: a lower priority waits for the reservation of a replacement whose dead original stays charged after a handover. |
| `gate_budget` | An open gate counts across plan changes, with the instances of the version that opened it. |
| `order_counts_dead_instance` | The rule is needed: a dead instance's ready record made an impossible order look possible. It has a test again. |
| A dead machine as relay candidate | Restored in the seeds that reuse IDs. |
| `slot_behind_a_gate` | It restores its bug. |
| `blocked_host` | It restores only half of its bug. No test left a host whose `max_starts` a hung start holds; `host_with_hung_start` does now. |
| Preparations above 3,000 instances | The liveness search adds 3,000 refused instances. A mutation showed that this alone covers nothing, because every instance of a small service is in its quota. The services now have 5 times their instances. |

## The sweeps

Simulated on 8-core virtual machines (AMD EPYC), with seeds that had never run. Each kind begins at an offset from its first seed:
`go test ./internal/rehearsal/simulation/protocolsim -run 'TestSeeds$' -first-seed FIRST -seed-count COUNT`.

| kinds, by first seed | seeds of each |
| --- | ---: |
| 10,000,000 and 20,000,000 | 8,000 |
| 0, 1,000,000 and 2,000,000 | 2,800 |
| 2,250,000 and 2,500,000 | 1,800 |
| 10,250,000, 20,250,000, 20,500,000, 25,000,000 and 30,000,000 | 1,600 |

At commit `917f839` the offset was 100,000, and the liveness search ran regions 1,000,000 to 1,099,999 and their variants without a stall. Two seeds failed:

| seed | fault | fix |
| --- | --- | --- |
| 20,106,842 (P5) | A machine died while the leader was paused for 9.6 s. A delayed heartbeat on a new stream ended the wait for buffered ones, and an answer listed the machine after 10.2 s. | That wait ends only with a heartbeat that shows a later entry, or after heartbeats for a whole timeout. Two such delayed heartbeats 4 s apart would still end it. |
| 20,351,384 | An instance waited on its machine for a group that `max_starts` can never admit, and was not lost. | It is lost. |

At commit `4c571bd` the offset was 150,000, and the regions were 2,000,000 to 2,099,999. Three seeds and two regions failed.

| case | fault | remedy, which `4c571bd` lacks |
| --- | --- | --- |
| Regions 2,047,286 and 2,098,697 | A blocked start could not yet be preempted a second time. Its dependency restarted, so it became ready and locked out a restart. | The dependency waits for that preemption. |
| Seed 20,155,044 | A replacement whose `start_watts` could not fit reserved the power that its own dependency's replacement needed. | It reserves nothing. |
| Seed 10,152,353 | A replacement's proposed grant parked a machine's instances behind `max_starts`. The ledger rejected it, and nothing unparked them. | A change of the idle replacement, such as its retirement, unparks them. The rejection alone still does not. |
| Seed 10,401,584 (the checker's P3) | Instances of one service shared a machine without a port. After row reuse, a rollback removed the starting one and added one with the same placement under a new ID. | The checker was wrong: `Restore` rightly pairs duplicates by data directory. The rule now accepts the directories of an earlier version, which [is still too wide](independent-check.md). |

With those remedies the same seeds and regions ran again, at `daab0e8` and `7134ac5`, which differ only in that rule. All regions pass, and no seed has a violation.
**Seed 10,152,587 then stalled.** An instance that the ledger would admit gets no grant, on a machine where a replacement has just become ready. It is probably parked behind
`max_starts`, as in seed 10,152,353, whose remedy covers only one of the ways in which a replacement frees a slot. That guess was wrong: the cause was [a reservation for a group that could never start](bugs/scheduler-06-reservation-without-start.md).

The full-size regions showed two costs that no small one could. The search for a replacement's conflict ran for each replacement at each change, which made seed 3 of `benchmarks/lostmachines`
take about 8 minutes instead of 2.5. It now runs when the record changes. The same region also settled 13% later than at commit `10da736`, with or without dead machines, after changes to the order of starts.
