# What the large sweeps found

## Problem

Replacements, evidence about power, preparations, gated starts, reused IDs, a new start order and a new distribution of the ready set arrived together. Each had passed a few hundred seeds,
and ten seeds of the first two had been left open. Most faults below appear once in 10,000 to 100,000 seeds. All runs are simulated.

Each row has an explicit test, and a mutation that this test catches. A seed is no regression test: the seed of the election below passed again after unrelated commits, with the bug still there.

## Broken promises

| promise | fault | fix |
| --- | --- | --- |
| P5 | After a pause, the leader waited 0.5 s for buffered heartbeats, counted from the first one's *claimed* time. The first heartbeats of a new stream have no measured delay, so two of different ages ended the wait at once. | It counts from the arrival. After a long pause such a heartbeat confirms no suspended machine either. |
| P5 | A confirmation took 6 s to commit, and an instance of that machine exited meanwhile. The view kept its proof when it received that entry. | A machine limits proofs from the proposal of its confirmation. |
| P5 | A leader kept contact with its quorum for 37 s while a hung disk held up its batch. Its successor took that contact for evidence, and listed a machine that had been dead for 30 s. | A leader suspends all machines if the batch that it has just applied is over two machine timeouts old. |
| P4 | A group that waited only for a preparation counted as making no progress, so a dependent shared an expired `soft_timeout`. | A preparation that is on time counts. |
| P3 | A plan change added `prepare` to a service that had started in this boot, and it ran before the next attempt. | It is skipped until the next boot. |

A wrong guess: the second row looked like an exit report that overtakes its ready record. Replaying the old seed at its own commit showed the confirmation.

## Permanent stalls

| fault | fix |
| --- | --- |
| **No leader.** Two nodes with old logs elected each other, and the witnesses refused both. Each new term restarted the timer of the only node with the whole log, whose ticks a full link had doubled. | Only a vote restarts the timer. A candidate that a witness is ahead of, and that a voter has rejected, waits 12 s. |
| An instance behind a hung or failing dependency on its machine, a hung start or a replacement's port was never lost. | It is lost, and says nothing about its service. |
| A replacement waited on its host for a dependency that waited for a dead service. | After 1 minute it tries a host where it need not wait. It also gives up its slot. |
| A slot was vacated only for the first lost instance, whose port did not suit that host. | Each failed search tries it. |
| A waiting replacement left out its own dependency, or a start whose surge could have borrowed its watts. It also made all its dependents look live, so they were reserved in full. | It is retired, its watts are lent, and it counts only once it can start. |
| A crash loop kept its rank although its replacement served. | It is reserved last. |
| Replacements were placed just before the dark machines yielded, or 0.5 s after. Lower priorities took the power in between. | They are placed under the first sequence after the yield, and the wave waits for that entry. |
| The search for another order counted instances on dead machines as ready, and a member that waits for its quorum at `run_watts`. | Both are corrected. |
| An outage was a partition for one machine, and the order of restarts fitted only if that had lost power. | A start must also fit an order beside the possible survivors, if there is one. |
| A blocked start on a silent machine was unblocked before it could be preempted. | Its dependency waits for that machine, if no other order fits. |
| An instance that fitted in no order still kept its reservation in the other domains. | The search omits it. |
| A group held a machine's only start for a member whose port a replacement had. | Such a member does not count toward a hold. |
| A plan declared a predecessor again, and no later entry ended the hold of its successor. | The activation does. |
| A scheduler that was prepared for a plan change missed a blocked start that began meanwhile. | It searches the machines of the missed instances. |

Two first fixes caused stalls of their own, which the next sweep found. Omitting what fits in no order also omitted finished oneshots on a silent machine, and their dependents. A borrower took the room of an earlier surge.

## The checks themselves

These had been relaxed, and were reviewed by someone who did not write them.

| check | before | now |
| --- | --- | --- |
| Power reserved for others, and `lacksPowerOfReplacements` | Any domain of the region, refused services and all members of a quorum counted. Any waiting replacement of a higher priority excused a missing one. | Only the domains above the machine, admitted services and `min_ready` members count. A higher priority excuses only the host whose power, slot or port it has. An instance that an earlier plan granted counts at its present `run_watts`. |
| `awaitsReplacementOfEarlierPlan` | | Unchanged. It reads the true processes, and a start would bind a taken port or run twice. |
| Liveness with a dead machine | A group with a dead member became an ordinary service. | It stays a group, and the limits admit its live members. |
| `expectPriorityOrder` | Every late service and the region's largest start were deducted. | For a service below `min_ready`, only what higher priorities need is. That found five of the stalls above. |

These were wrong, and now accept more:

- The liveness search took an instance that had become ready behind a partition for one that could be preempted.
- The checker called a preemption unfounded if a plan change or a restored `min_ready` closed a gate while ready instances were still unreported.
- A group whose quorum cannot form had to show 10 attempts, where backoff and `start_timeout` permit 8 or 9. Members that cannot start counted, and preparations did not shorten its attempts.

## The last sweep

Every change of timing draws the seeds anew, so each sweep has found something. That at commit `2a62b0c` had 73,000 protocol seeds and 180,000 regions.

| seed | failure | cause | state |
| --- | --- | --- | --- |
| 25,007,622 | P3 `held_grant` | A machine was cut off with a grant that it had not received. The region handed over by itself, and the instance became held. On its return the machine was still Lumen's, and launched the grant. An assignment does not carry holds. | Fixed |
| Region 59,767 | One instance is locked out | The search for an order beside survivors was skipped, because all instances of the service at risk were silent. | Fixed |
| 30,002,963 | P6 `preemption` | An error of the checker. It judges by the plan at the stop, which had removed the edge since the decision. | Fixed |
| 20,002,670 | A group member never starts | A replacement from an earlier plan has the port of the other member, so the quorum cannot form. | First excused, [then fixed](strict-checks.md) |

With those fixes, at commit `a6c9206`, the first 10,000 seeds with replacements and the first 10,000 with evidence about power pass.
