# An independent check of the promises

The project's tests and `lumen verify` share their authors' assumptions. So a model that wrote none of the code listed the promises
in the docs, and checked the built binary from outside. It read neither `verify`, `ledger`, `scheduler` nor `agent` before its own checker
worked. It then wrote the fixes below. Only the harness of [the fifth check](#fifth-check-a-committed-harness), which the sixth extends, is in the repository.

## Method

- 12 machines and 3 or 5 ledger nodes, each in its own network namespace with its own boot ID, without DNS and with unusable proxies.
  16 services and 76 instances: three levels of tight budgets, every kind of start limit, a quorum group, a oneshot, a soft and a hard cycle.
- Each instance is a small C program. It logs its start, lookups, readiness and exit on `CLOCK_BOOTTIME`, and most crash every 12 to 60 s.
- HTTP, watch and DNS clients call every agent. The budget of an empty domain serves as a counter: its acknowledged writes date the
  ledger's indexes, so staleness and lost writes are measured without reading the ledger.
- 100 to 110 s of seeded, overlapping faults hit leaders, minorities, majorities, relays, witnesses, agents, domains and the region.
  From the third run on, a node is then replaced, and `lumen recover` runs while one agent is paused.
- A logged interval lies inside the charged one, and staleness counts from the send time, so overload cannot break those rules.
  The four rules with a deadline are inconclusive when the host stalls. Forged events make each of the 32 rules fail.

| promise | rules |
| --- | --- |
| P1 | `min_ready` dependencies were ready, had not lost power before this boot, and were not long dead. A local oneshot had finished. A new instance finds its dependency. |
| P2 | Every ancestor's budget and every start limit holds at each start. |
| P3 | Generations rise; one live process; a finished oneshot is not repeated; no acknowledged write or index is lost. |
| P4 | `check` names the refused services, which never start. Only the soft edge on a cycle is broken. |
| P5 | Only ready instances; at most 5 s and `age_ms` stale; dead ones leave within 9 s; never falsely empty; no answer without a majority; one content for each index; watches miss nothing; documented status codes. |
| P6 | No Lumen process exits by itself or on SIGHUP or SIGPWR. Instances outlive agents. |
| Others | Full recovery, unattended. The repair procedures work. No `command` or `env` in logs, status or another machine's files. |

## Counts

Ten real runs (seeds 1 to 9, and 4 again after finding 1) on a loaded 2-core machine: 266 faults (53 partitions, 48 kills, 40 pauses,
35 wipes, 26 rollbacks, 26 power cuts, 20 corruptions, 10 rounds of signals, 8 ledger recoveries), 4,474 starts, 1,777 acknowledged writes,
16,733 DNS replies and 60,391 HTTP lookups, of which 46,870 got status 200 and 11,116 were watches. The site's draw reached its budget
exactly in every run. No rule failed during the fault mixes: the findings came from the recovery phase and from the model's single trials.

## Findings

| | reproduction | cause | result |
| --- | --- | --- | --- |
| 1 | Pause the only machine of a service across `lumen recover`. Lookups get an empty list while it runs (P5). | The new ledger had no record to suspend. A full region takes 80 s to call, and discovery waited 4 s. | Fixed: an unaccounted machine's instances count as suspended. |
| 2 | Start an agent with standard error on a full pipe. It never registers (P6). | Log writes blocked, so Lumen depended on the log's reader. | Fixed: `logqueue`. |
| 3 | Pause an agent for 17 s. One valid lookup gets a reply that is not JSON. | The read timeout gave a plain-text 408, which clients do not retry. This is inferred: the run did not record the status. | Fixed: 503 with `Retry-After`. |
| 4 | Give two services one port on a machine. The one that never listens becomes ready, and its dependent starts. | A network probe cannot tell which process listens. | `init` refuses if both are probed through the port. Otherwise it warns, as `check` does: a pair of TCP and UDP services is valid. |
| 5 | Wipe or roll back an agent, and later run `lumen recover`. Its finished oneshot runs again in the same boot. | Both copies of the record are lost. The ledger does not send completions back to an agent. | A registration now returns the completions to the agent's memory. They are still lost if that agent restarts again while there is no ledger; the checker counts such repeats separately. |
| 6 | The docs offered fences and revocation by serial number, and said that an agent can misreport only its own machine. | No command does either, and a relay speaks for its group. | Docs corrected. |

Not checked: lost unsynced writes, full disks, wall-clock steps, certificate roles, hung probes, `external` instances under the fault
mixes, and more than one relay group.

After the last fix, at commit 0172f94, the check was repeated with 5 ledger nodes (seed 22): every rule passed.

## Second check: controls, handover, plan changes and certificates

Another model that wrote none of the code read these features, the service `user`, the stream framing and the lookup servers, and
looked mainly at how they interact. It confirmed each finding with a test that fails without the fix.

It also extended the black-box check, after reading the code. `stop`, `start`, `pause` and `apply` now run during 75 s of faults. Then come a true fence
with a move across a leader kill, a handover, two plans in standby, a power cut with all machines at the gate, and both repair procedures.
Seven new rules check holds, the stop order, pauses, one event per control, no start in standby, the gates, and lookups of probed instances.

Three real runs (seeds 31 to 33) on a loaded 2-core machine had 67 faults, 60 accepted controls and plan changes, 1,313 starts, 859 acknowledged
writes, 7,290 DNS replies and 24,381 HTTP lookups. The first run reproduced finding 7, and showed that one old rule did not know of moves. The second
followed all fixes but that of finding 10, and the third followed all. Both passed all 39 rules, and forged events made each rule fail.

| | reproduction | result, before the fix |
| --- | --- | --- |
| 7 | In standby, remove a probed instance and declare it again. | Lookups omitted it while it ran (P5). The ledger had dropped the observation, and the agent saw no change to report. |
| 8 | `stop` or `pause`, then `recover`. | The new ledger had neither, and nothing said so. It now begins paused. |
| 9 | Add a machine in standby, and start its agent after the region is armed. | It got grants without waiting at the gate (P3). |
| 10 | `recover` after a handover, while a machine's gate is closed. | The same. |
| 11 | Move a probed instance from a rebooted machine that does not wait at the gate. | The move was accepted, although the process ran (P3). |
| 12 | Remove machines, then reboot another in standby. | Removed machines counted as silent, so one reboot could arm the region. |
| 13 | Remove an idle machine, then `recover`. | It was charged its worst case, and could never register. |
| 14 | Drop the edge that delays a stop. | The stop went on waiting. |
| 15 | `stop region`, then give a domain its first instance. | It started. |
| 16 | Stop the only instance of a domain, and move it within that. | It stayed held. |
| 17 | `recover` when only the logs hold a revocation. | The revocation was lost. |

Every change to an earlier test or checker rule was reviewed. One assertion had been lost, and is restored: after a failover, no agent
keeps a direct connection to a ledger node. `verify` now dates a start and an entry by the sender's clock reading, and not by their arrival.

Not checked from outside: certificates and roles, `user`, false fences, and the HTTP poller, which serves only reused connections.

## Third check: the finished system

A third model, which wrote no product code and none of the fixes, listed what the docs now promise. It reviewed the black-box check and found two weaknesses.
Instances exited at once on SIGTERM, so a wrong stop order showed only in a race; they now take 400 ms. A slow run skipped the repair procedures and still passed.
It added three scenarios to the fault mix, and a second checker for a drill's history that imports nothing from Lumen.

| source | promise | checked by |
| --- | --- | --- |
| README, guarantees | P1 to P6 as above, now also for `external` instances; unattended recovery; a hung probe leaves answers within its bound | Small clusters; except P4 and probes, also at full size |
| controls | A pause and a budget outlast a power cut, and a stop does not. Dependents stop first, over hard and soft edges, through a failover. A waiver frees one edge. `max_attempts` holds until a retry. One event for each control, and none for a repeat or a dry run. A false fence raises an alarm. The documented refusals. | Small clusters; pause, stop, budget and a true fence also at full size |
| apply | Nothing restarts or stops unasked. `env` and its rollback apply at the next start. A move never gives two processes. `--base-version`. New and removed machines. A new cluster replaces one in standby. | Small clusters; placements also at full size |
| handover | No start in standby; gates; arming after a cut; lookups follow the probes | Small clusters |
| discovery | `age_ms`, status and DNS codes, TTL, watches, no falsely empty answer | Small clusters; age and listings also at full size |
| certificates, API | Each role's routes. A revocation ends open connections, spares a later certificate, and holds without a quorum, on new hosts and after `recover`. Rotating a host or the CA suspends nothing and locks the old keys out. | Small clusters |
| ledger repair, consensus | Replacing a dead or live leader; `recover`; removed nodes are refused. After all machines are replaced, the new witnesses allow a boot with a dead minority, and stop a rolled-back majority. | Small clusters |
| instances | Nothing is inherited; `user`; `start_timeout`. No `command` or `env` in debug logs, command output, API answers, the report or another machine's files. | Small clusters |

| | reproduction | result |
| --- | --- | --- |
| 18 | Revoke an operator, and add a ledger node. The new node served that operator until it had caught up. | Fixed: every new data directory holds the revocations. Two of four runs missed it, because they rotated the CA first. |
| 19 | Replace the cluster to drop removed rows. `LUMEN_GENERATION` begins again. | The docs now say so. |
| 20 | For about 4 s after a power cut in standby, `lumen stop` is refused because the region is still in standby. | Unchanged: a new leader waits that long before it arms the region. |
| 21 | Add a machine by a plan change. The leader panicked at its report, in one of two runs. | A table had the old plan's size. The benchmark of plan changes found it at the same time. Fixed. |

The [soak](soak.md) has its own findings. Two of the checker's rules were wrong, and were changed after they failed. One expected an instance in answers until its exit, although a stop
withdraws it at once. The other expected rising generations across finding 19.

Besides forged events, a binary with eight deliberate bugs tested the check. It had unordered stops, an ignored revocation, controls for read-only users, falsely empty answers, twice the staleness
limit, no suspension at a cold start, witnesses that ignore the log's position, and `env` in a log. Each broke the rule that is meant for it.

### The final record

Commit `39b205f`, after the last change to product code, on new seeds: **0 violations**. Every run on that commit is listed, and none was repeated. All shared one virtual machine with 32 AMD EPYC cores.

- Small clusters, seeds 100 to 111: 10 fault mixes, 4 runs of the procedures, 4 replacements of the witnesses and 2 of the cluster. They have 280,495 records.
- Full size: `mixed` with seed 911 at `--speed 5`, on 26 cores, from a running region's disks. It served at 2,466 s despite a pause of 60 s, and was interrupted with 2,072,048 of 2,089,640 startable
  instances ready. No healthy machine was suspended. Of 72,730 lookups on healthy machines, 981 ended in the intended wait and 34 had no response within 500 ms.
  The drill's checker, `lumen verify` and the second checker each read 13,689,467 events.
- The two [soaks](../docs/testing.md#soak), with 930,921 events. Their disk use is not flat.

| evaluations of a rule | small clusters | full size, second checker |
| --- | ---: | ---: |
| P1 | 21,133 | 13,653,894 |
| P2 | 30,296 | 8,406,316 |
| P3 | 23,331 | 7,104,101 |
| P4 | 8,405 | |
| P5 | 2,191,122 | 11,711,770 |
| P6 | 8,305 | 50,219 |
| Controls, apply and handover | 1,400 | 6,304,737 |
| Access | 8,713 | |
| Procedures and witnesses | 270 | |
| Instances and secrets | 49,806 | |
| Recovery: regions; services | 66 | 18,000 |

Not covered: lost unsynced writes, full disks, wall-clock steps, `http`, `grpc` and `notify` probes from outside, rate limits, log rotation, old ledger nodes that return after `recover`,
and more than one host. At full size the instances are emulated, the record is the drill's own, and only `lumen verify` checks soft edges and groups.

## Fourth check: hangs, combinations of faults and replacements

A fourth model, which wrote none of the code, listed the promises again and wrote a new checker from the docs alone. It read product code only after that checker ran.

### Method

- A cluster has 3 ledger nodes and 8 machines. Each host has its own network, PID and mount namespaces, boot ID and ext4 file system on a loop device. A power cut drops the link,
  kills the namespace and discards unsynced writes. A disk can be frozen, slow (frozen for 0.8 s at a time), full, or read-only after an error.
- 30 instances of 10 services are a C program that waits for its real dependencies, and logs its start, readiness, hang, SIGTERM and exit. The site's budget is all `run_watts`,
  the largest surge and two replacements. Every agent gets HTTP and DNS lookups, and an operator writes a unique value every second.
- 13 scenarios: a seeded mix of overlapping faults; agents' disks; the state holder; the leader's disk and links; a dependency that dies under a tight budget; plan changes with restarts;
  standby and holds; four of replacements; combinations; and the removal of witnesses. Each states what must recover while its fault still lasts.

| promise | rules |
| --- | --- |
| P1 | `min_ready` dependencies were ready, and not dead beyond the bound. A local `oneshot` had finished in this boot. |
| P2 | Both levels of budgets and all three start limits hold at each start, with the watts and `warmup` of each process's own launch. |
| P3 | One process for each placement, and one in the region for a single instance. Generations rise. A `oneshot` runs once a boot. Each acknowledged write is recorded once. |
| P4 | A refused service never starts. |
| P5 | Only instances that were ready. A dead one leaves within 9 s and a hung one within 12 s, plus 6 s beside a fault of a ledger node. No answer is 5 s behind another, falsely empty, or given without a majority. |
| P6 | No daemon exits by itself, except a ledger node that cannot write. No healthy instance gets SIGTERM. |
| Controls, holds | Nothing starts that is stopped, paused, held or in standby. |
| Replacements | None for `never`, none for `after_fence` before a fence, and unique indexes. |

A forged record fails each of the 25 rules. The first release fails all five scenarios that it was given: a dead instance stays listed on a frozen disk, a frozen or cut-off leader stops
the region, a dependency never gets its power back, a retired instance starts, and a single instance runs twice. At first it passed the frozen disk, because the crash preceded the freeze; the check now waits for the freeze.

### Findings

| | reproduction | result, before the fix | test |
| --- | --- | --- | --- |
| 22 | Stop the state holder, or kill it with `READY=1` unread. | The instance stayed starting for good. The agent now shares the notify socket, and replaces a holder that is silent for 10 s. | `TestReadyMessageOutlivesAStoppedHolder` |
| 23 | Restart the agent beside a stopped holder. | The same, because the new agent killed the holder. It now resumes it first. | The same |
| 24 | Apply a new placement of an `after_fence` instance while its replacement runs. | The replacement left discovery, and the new instance waited for its end: a healthy service went down until an operator acted. The change now needs `--stop-removed`. | `TestNewPlacementOfAReplacedInstance...` |
| 25 | Remove a dead machine from a region of three. | It stayed a witness for good, since no spare was left and the number was fixed. The number now follows the plan. With spares it had been replaced within seconds. | `TestE7RemovedDeadMachine...`, `TestWitnessCountChanges...` |
| 26 | From the docs: SIGSTOP a daemon with a `notify` or `running` probe. | Without an `unready_timeout` it stayed in answers. The check of its state is now always on. | `TestStoppedNotifyDaemon...` |
| 27 | Kill an agent while a write of it waits for a frozen disk. | Unchanged, and documented: the kernel keeps the process and its sockets, so the machine is silent until the disk answers. The check no longer expects a restart there. | |

The checker had three faults of its own: `nsenter` stopped itself with a paused daemon, one move exceeded a rack's budget, and a power cut restored a deleted filler file.

### The final record

Commit `4cb3071`, real, with 14 clusters at once on a loaded 32-core machine for 214 s: **0 violations** in 246 faults, 1,081 starts and 236,319 lookups. The rules of P1 were evaluated 1,358 times,
P2 3,944, P3 3,659 and P5 2,299,142. All runs of this check together, without the first release, had 1,318 faults and 1.25M lookups.

Not covered: `external` and `gated` services, `prepare`, fence agents, `shared_feed`, limited bandwidth, and what the earlier checks did with wiped disks, watches and certificates.

### Review of changed tests

Two had become weaker, and are repaired. `TestHistoryWithAPlanChange` had dropped `serving_seconds`, because its own history broke P2. The simulation's `checkRecovery` accepted a missing
`serving_seconds` or `priority0_seconds`. Five checks were more lenient than they could be. The first four are [now strict](blocked-starts.md#exemptions-that-hid-stalls), and the 22 s
of the last are the [true bound](../docs/guarantees.md#how-long-a-failure-stays-in-answers):

- The liveness search exempts a region if it cannot recover beside the starts that were blocked. In 2 of 6,000 regions with one order and kills (14873 and 17594), an order existed without those starts.
- The protocol simulation exempts a member that times out without its quorum after 3 attempts, not 10. The first 2,500 seeds also pass with 10.
- Without protocol events, `lumen verify` counts every exit of a daemon as a possible failed attempt, which can excuse a waived soft edge.
- The protocol simulation accepts that a `start_together: all` group holds its capacity for a quorum that a plan change has made impossible. That restates the scheduler's rule, and other starts then wait for an operator.
- `dead_answer` begins its 9 s anew at a new term within 13 s, so it accepts 22 s after one failover. The outside check allowed 15 s, and no answer exceeded that.

## Fifth check: a committed harness

The fourth harness was never committed, and was lost. A fifth model, which wrote none of the product, listed the promises from the design and the docs and wrote
`benchmarks/promises`. It read product code, other than the API's JSON types, only after that harness ran. [Testing](../docs/testing.md#independent-check) describes the method.

| promise | rules |
| --- | --- |
| P1 | `min_ready` dependencies were ready, not dead beyond the bound, and not without power since before this boot. A local `oneshot` precedes a start and a preparation. |
| P2 | Three levels of budgets and all start limits hold at each start and preparation, also of gated and external instances. Budgets hold behind a gate that Lumen opens by itself. |
| P3 | One process for a placement, and one in the region for a single instance. Generations rise. A `oneshot` and a preparation run once a boot. Each acknowledged write has one event, at its index. |
| P4 | A refused service never starts. Only the soft edge on a cycle is broken. |
| P5 | Only instances that were ready. A dead one leaves within 9 s and a hung one within 11 s, plus 6 s beside a ledger node's fault other than a full link. A healthy one stays. No answer is older than `age_ms`, falsely empty, given without a majority, or different from another at its index. |
| P6 | No process exits by itself, except a ledger node that cannot write. No healthy instance gets SIGTERM. |
| Others | Nothing starts that is stopped, paused, held or undeclared. Gates open only after a handover. The fence agent is asked only for the status. Each scenario recovers unattended. |

Of the 27 scenarios, these cover what no outside check had:

| subject | scenario |
| --- | --- |
| Network | 16 TCP flows each way fill a FIFO link of 4 Mbit/s, of the leader or the relay; a switch delivers only CS5. The relay, or the follower that serves its view, is paused, cut off, killed, frozen or switched off, and no lookup elsewhere may fail. The kernel's byte counts show which hosts those are. |
| Starts | Preparations that are adopted, crash, time out or lose power. Gated and external instances across faults of their agents, and in standby without a ledger. |
| Lost power | A rack that is cut off and then dark on a short supply, with a fence agent and with `shared_feed`. Agents that fail, hang, or deliver an `OFF` from before the machine's boot. |
| Reused IDs | Four silent machines miss 40 plan changes, while supervised and in standby; a rollback follows. `lumen doctor` must show that rows were reused. |
| Standby | The automatic handover; a rack that reboots in standby across a failover or a second cut; a gate that never fits. |

### The check can fail

- `forge.py` adds one violation to a real record for each of the 32 rules, and each rule finds its own.
- A binary that reuses the IDs of open grants, and accepts reports under an outdated plan, runs an instance twice in `reclaimed_ids`.
- The first release, `c7effc4`, fails 6 of the 8 scenarios that it was given (`--basic`). A dead instance stays listed on a frozen disk, a frozen leader and a cut-off leader each stop the region, a dependency never gets
  its power back, a retired instance starts, and a starved machine leaves answers. It passes the power cuts, **and the leader's full link**: 12 machines send too little to show its defect there.

### Findings

| | reproduction | result, before the fix | outcome |
| --- | --- | --- | --- |
| 28 | Deliver only CS5 packets to a relay's machine, as a switch with the recommended priority does when it is full. | Its healthy instances left all answers. Handshakes were not marked, and a view from the leader cleared the mark of the heartbeats' connection. | Fixed in `927e00d`. |
| 29 | Apply a plan while a relay candidate that is not in use is silent. | Every change took 3.7 s, because agents asked that candidate for the plan. | Fixed in `9b58496`. |
| 30 | Cut the leader off from all machines, but not from the followers. | It suspends them after 3 to 4 s and hands over after 5 to 6 s. Followers serve those suspensions, so for up to 2.5 s answers lack healthy instances. | [Fixed](heartbeat-paths.md) in `9909c5d`. |
| 31 | Fill a machine's link, and then silence its relay (`mix`, seed 21, at `5ab4270`). | It was heard again after about 4.4 s, so it was suspended for about 0.4 s, and 2 answers lacked it. Each fault alone passes. | Fixed in `9909c5d`, except for an agent that has just started or lacks CPU time. |
| 32 | Fill the leader's link (`full_leader_link`, seed 31, in the final record). | A follower timed out 1 s later, and another node led after 2.4 s. No healthy instance left answers. Probably the first losses came before Raft's ticks had grown. | Fixed in `fd3ad6a`. The leader had stepped down. |

The rule for healthy instances was at first changed to excuse 9 s of finding 30. That excuse is gone. Without it `e2e6dc5` fails `leader_partitions` in 1 of 2 seeds, and the new scenarios
`full_link_and_silent_upstream` in 2 of 2 and `leader_link_bursts` in 4 of 10.

One suspected finding was wrong. Instances behind a gate that Lumen keeps closed are held after a minute, although Lumen itself kept them down. That is right, because the normal scheduler may have failed them over.

The harness had faults of its own, each corrected after a failed run:

- Its router ignored ARP on hosts with `arp_ignore=1`, which looked like an agent that needs 22 s to fetch a plan.
- 22 clusters at once saturated 8 cores, so `start_timeout` and the machine timeout expired. A cluster needs about 0.4 cores, and more while it boots.
- It required DNS answers for a refused service, and gave a gate 90 s where the documented charge of an unready instance lasts 2 minutes.

### The final record

Commit `2a62b0c`, real: `benchmarks/promises/check.py ./lumen OUTPUT --parallel 10 --seeds N`, with the new seeds 31 and 32, each on its own 8-core virtual machine (AMD EPYC), in 366 and 378 s.

**No rule of P1 to P6 was violated. 53 of 54 runs passed**; the other is finding 32. The runs had 412 faults, 697 power cuts of hosts, 190 plan changes, 6,767 starts, 4,430 acknowledged writes and 1,026,712 lookups.
The rules of P1 and P4 were evaluated 15,886 times, P2 27,284, P3 23,395, P5 12,658,879 and the others 10,315.

After the fixes of the last sweep, seed 41 ran at commit `a6c9206` on a 32-core machine. All 27 runs passed, with 209 faults, 3,359 starts and 585,335 lookups.

To see how common finding 32 is, its scenario then ran with seeds 41 to 60. None had an election, which makes it 1 in 22.

With findings 30 to 32 fixed, seed 51 ran at `6ce3869` on 8 cores: **30 of 30 runs passed**, with 230 faults, 3,517 starts and 314,155 lookups. Eight scenarios ran again with the idle connections of candidates (seed 52),
and `full_link_and_silent_upstream` at `f463405` (seeds 6 to 8). All passed.

Not covered: more than one relay group, 5 ledger nodes, reused machine IDs, callers that the plan lacks, `lumen sync`, real Kubernetes, Nomad or systemd, and what the first three checks did with wiped disks, watches and certificates.

### Review of changed checks

The review covered `verify`, the protocol simulation's checks of a recovery, and `faulttest`, from `4cb3071` to `2a62b0c`. `faulttest` is unchanged. These accept more than before, each for a reason that holds:

| commit | what is now accepted | reason |
| --- | --- | --- |
| `c53a790` | With evidence about power, a scheduler without a gate no longer starts anything before its machine has registered. That removes a workload. | An assumption that the guarantees now state |
| `c53a790` | A preemption after a plan change or a restored `min_ready`, while a dependency's report was not acknowledged | The ledger cannot know more. |
| `2933173`, `e87556a` | A member times out without its quorum, if another is dead or obstructed. That now takes 8 attempts; it took 3, and in between 10. | No quorum is possible. |
| `f4d6800` | A gate opens beside an unheard machine that has lost power, unless half of the machines are unheard or rebooted. | No leader can tell it from a live one. |
| `3b3816a` | An automatic fence is not judged again when a node replays it. | The first node to apply it records it before any later entry. |

Two edits of `c53a790` were more lenient than their reasons, and `cee855d` narrowed them: a replayed activation renewed the excuse for preemptions, and a preparation was subtracted on only one side of a comparison.
Two new checks could be stricter. `gate_budget` forgets the open gates at each plan change. A gated instance's exit gets a probe's delay, even where `lumen wait` executed the command.
The two tests of `476bdf3` only wait for their preconditions, and are as strict as before.

A second model then read the checks that had changed after a failure, this harness's included. It found the changes to the simulations justified, and left these points open. `a5205b0` closed the first four.

- Four leniencies of the harness, all undone in `a5205b0`: the excuse for finding 30, a timeout of 210 s for manual handovers, no lookups of refused services, and no rack behind closed gates.
  That rack's old scenario failed again, by 5 W: its budgets omitted the `run_watts` that two refused instances are charged behind open gates, as designed. `closed_rack_gates` declares none for them, and a larger surge, so that still no gate fits.
- The protocol simulation accepted a group without a quorum after a plan change had put a member on the port of a running replacement, and `mayLockOut` let open grants of any priority excuse a missing replacement. Both, and `gate_budget`, [are strict now](strict-checks.md).

## Sixth check: plan differences, evictions and joins

A sixth model, which wrote none of the product and none of the fixes, listed what the docs have promised since `e2e6dc5`. The harness now has 45 scenarios and 35 rules, and its hosts can run `lumend`.
The three new rules require one process on a port, a unique `LUMEN_INDEX` of each replacement, and distinct indexes in an answer.

| subject | new scenarios |
| --- | --- |
| Plan differences | Agents miss one to three changes, or have a frozen, slow or full disk, on which no lookup may fail. A plan file is deleted, truncated, corrupt or old on every machine at once. The leader fails in six ways, or the power does, during a change. The power fails just after an activation in standby. The fault mix runs beside changes. |
| Frequent changes | A change every 3 s must not keep a backoff, `replace_after`, `handover_after` or the time until a hold from expiring. |
| Replacements | Eight evictions meet a failover, or a pause, restart or frozen disk of the host. An `always` service keeps `min_ready`. Another instance takes the index of an original, and is lost too. |
| No gate | With a fence agent and `shared_feed`, a dark rack keeps its watts, and then starts its instances unheard. With gates, the same rack's watts are freed. |
| Issuers | A directory without a plan first boots beside a paused leader, with a full disk, or in a cold start without a ledger node. A revocation silences the issuer's machine across a failover. |
| Standby | Five, and then six, of 12 machines reboot during four faults of the leader. Callers are deleted without a notice. |
| Deaths | Machines die just before and after the leader loses all machines, or a relay, for 3 to 14 s. They left answers after at most 10.4 s with a failover, and 5.7 s without (seed 52). |
| Cold terms | All ledger nodes restart while views are fresh, and one machine has a full link. |

### Findings

| | reproduction | result, before the fix | outcome |
| --- | --- | --- | --- |
| 33 | Fail five starts of an instance, and then change the plan every 3 s (`timers_during_changes`). | It was never retried, because each activation restarted its backoff. `lumen sync` does that every 30 s, and a backoff reaches 60 s. Overdue starts, `soft_timeout` and evictions had the same defect. | Fixed in `7ad3422`. |
| 34 | From the code: in standby, move a daemon's only instance in the base file of `lumen sync`. | The change was accepted, and nothing stopped the old process. It left discovery, and its successor waited for it. | Fixed in `bfcc15b`: only gated services are exempt from the refusal. |
| 35 | Kill a caller of `lumen wait` while it starts, hand over, and remove it from the plan (`deleted_callers`). | Its grant and `start_watts` stayed until a reboot. | Fixed in `bfcc15b`. |
| 36 | Declare an instance on the machine of its own service's replacement (`evictions`). | No other replacement started, so the instance still waited after 90 s. `lumen status` gave a wrong cause. | Fixed in `7ad3422`. |
| 37 | Elect a leader that has had no recent contact with its predecessor, while one machine has a full link (`mix_with_plan_changes`, seed 61; `cold_terms`). | It suspends every machine, and proves no view until they are confirmed. But agents served those views under the old leader's proof, so for 1.2 s answers lacked healthy instances. P5 held. | Fixed in `4c571bd`. `ed87fa7` closed a gap that only the code showed: a follower that passes the entry by a snapshot. |

The harness had two faults of its own. Its mock scheduler starts no `external` service, so `half_of_the_machines` failed until it declared none. And its plan was too small for agents to store a difference;
`damaged_plans` now requires that they do. Two rules accept more than before: a replacement may be stopped once a plan declares its port, and the rule of availability leaves a denied name to the rule of statuses.

### The final record

All runs are real, on 8-core virtual machines (AMD EPYC): `benchmarks/promises/check.py ./lumen OUTPUT --lumend ./lumend --parallel 10 --seeds N`. `forge.py` fails each of the 35 rules.

| commit | seeds | runs passed | failures | faults | plan changes | starts | lookups |
| --- | --- | --- | --- | ---: | ---: | ---: | ---: |
| `10da736`, the 30 earlier scenarios without `lumend` | 51 | 30 of 30 | | 236 | 95 | 3,528 | 367,528 |
| `917f839`, without `cold_terms` | 61, 62 | 81 of 88 | Findings 33, 35 and 36 twice, and 37 once | 819 | 477 | 12,038 | 1,255,815 |
| `4c571bd`, after the five fixes | 71, 72 | 90 of 90 | | 845 | 447 | 12,244 | 1,241,712 |
| **`daab0e8`, with `ed87fa7` and three fixes of the scheduler** | 81 | **45 of 45** | | 423 | 214 | 6,101 | 567,048 |

The last two rows have **no violation**, and none of their runs was repeated. At `4c571bd`, four machines each ran half of the scenarios with one seed, in under 340 s. The runs had 1,348 power cuts of hosts and 7,585 acknowledged writes.
The rules of P1 and P4 were evaluated 29,818 times, P2 49,790, P3 1,005,551, P5 13,244,155 and the others 19,289.
While they were written, the new scenarios ran 21 times at `10da736`. Three of those runs failed: findings 33 and 36, and the mock scheduler's fault.
An author of the fixes ran the last row, with the harness unchanged.

Not covered: more than one relay group, 5 ledger nodes, reused machine IDs, `lumen sync` itself, real Kubernetes, Nomad or systemd, and watches.

### Review of changed checks

The review covered every change since `e2e6dc5` to `verify`, `measure`, both simulations, the liveness search, the mutations, `faulttest`, `casetest`, the tests of consensus, this harness and the soak.
The fixture `cluster-1` is unchanged. In `faulttest` and the soak, no limit, timing, workload or seed changed. These changes accept more, or alter a workload:

| commit | change | verdict |
| --- | --- | --- |
| `3fea61c` | No replacement is due for an `after_fence` instance of a machine without a gate, and its watts stay charged. | Justified: that replacement would break P3. The commit restores the workload that `c53a790` had removed. |
| `88f52db` | `stop_order` accepts an eviction. | Justified: a new check requires the conflict, and two exemptions of stalls are gone. It does not require that others need the original of a `never` service. |
| `dc25e22` | The 8 attempts that excuse a member without a quorum include those of a crash loop with which it takes turns. | Justified: the run has time for no more, and the member still needs 4 of its own. |
| `6ef005e`, `f2b5a96` | A simulated agent checks what it has adopted before it ends a suspension. | Justified: the real agent does (`agent/recheck.go`), and `dead_answer` is unchanged. |
| `f2b5a96` | An instance may wait for the reservation of a replacement. | Justified: only for a higher priority whose dead original stays charged, and only if the budget is short. |
| `9909c5d`, `4d41c67` | Full links have standing queues and slow handshakes, and some seeds activate plans in standby. Those seeds draw other faults. | Harder than before |
| `a331295` | The liveness search allows an hour for each 30 instances, not for a region. | Justified by its new regions of 5 times the size. A region without a feasible order must now start all that fits, and recover once its budgets rise. |
| `1c93308` | Slow tests skip under `-short`. | As strict: no step of CI passes that flag. |
| `00e2990` | A mutation is built without optimization. | It was weaker, because its baseline was still optimized. `4c571bd` builds both alike; CI skips the baseline. |
| `ed87fa7` | An explicit case catches the mutation `machine_timeout`. The race detector skips a test of the heap. | As strict: that test still runs without the detector. |
| `daab0e8` | A new instance may displace one with the same placement, if such a placement has been reclaimed. | **Wider than its reason**, a rollback that restores another duplicate. It also excuses `apply`, needs no duplicates, and one reclaimed row excuses every later change. No test covers it. |
| `7134ac5` | Instead, the placement's declared data directories must equal those of an earlier version. | **Narrower, but still weaker** (a second model). It must also require that they differ from the previous version's, that no declared row is reclaimed, and that the change is a rollback. |
| The harness | `half_of_the_machines` has no `external` service. An evicted replacement may stop, and need not be listed. Unknown names are left to the rule of statuses. | Justified (a second model) |

### Review of two rules and of the guarantees

- *An agent closes the grant of an untracked caller that the plan lacks and that fails its probe.* A failed probe does not prove an exit, so a hung process can lose its watts and release its successor.
  That needs an open gate, behind which P2 and P3 already leave processes to the normal scheduler, and the successor starts only if that scheduler calls for it. The rule is safe.
- *In standby, the sync accepts a new placement of a gated service's only instance.* The successor is still held until its predecessor's grant closes, and no gated instance starts without a caller. With finding 34 fixed, that is safe.
- The assumptions of `68309bc` restate earlier limits, and hide no fault that Lumen could detect. Two assumptions do describe waits that only an operator ends: a restart that fits in no order beside the survivors,
  and a group that needs one member without declaring it. `lumen check` warns of the first. A damaged key also keeps its host down, although a second copy would tolerate that, as it does for `cluster.json`.
