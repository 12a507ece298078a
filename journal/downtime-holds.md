# Holding what went down in standby

A recovery started every declared instance. With PostgreSQL 15, a primary that had been stopped after the handover came back beside its promoted
replica, and both took writes. `lumen doctor` had passed. [The manual](../docs/handover.md#what-a-recovery-does-not-start) states the rule; this is why it has that form.

## When to decide

| option | flaw |
| --- | --- |
| At the arming, from the time at which each instance went down | Ledger time passes only with entries. In a quiet standby, a week-old retirement is the last entry before the power cut, and looks seconds old. |
| On the leader, from its own memory | A restart or a snapshot forgets the times. |
| By sampling all instances every few seconds | A machine that reboots without its instances looks as if they had failed after their local dependencies, which exempts them. |
| **Follow each change in the ledger, and let the leader propose a review when a minute is up** | Chosen. The hold exists before the outage, so `doctor` can name it while there is time. |

The ledger keeps 4 bytes for each instance, and only from a handover until the outage. Nothing is followed before the first review entry, so a log of format version 1 replays as before.

## The exemptions

- **A drain counts only instances that are still down, and have been for a minute.** Read literally, "5% went down within 10 minutes" is true of every rolling restart,
  which would exempt a retirement beside it for good. It is also true of the outage itself, which would leave the last 10 minutes uncovered instead of one.
- **Once half of the machines are silent, earlier decisions stand.** A first version counted anew, so that the rest of a drain fell below 10 instances as its machines went dark, and was held.
- **A dependency may be noticed up to 20 s after its dependent.** An exit is reported at once, and a failed probe only after `failure_threshold` intervals. This does not apply with
  `scope: machine`: draining a machine stops a database and then its local dependencies, and that is a retirement.
- **A silent machine is never excused by a dependency**, or one on the same dead machine would release its primary.
- **The plan records whether a probe is `exec`.** Without a port, the ledger could not otherwise tell "down" from "cannot be probed". Learning it from a successful observation misses all that Lumen itself started.

One exemption is a risk: a primary that goes down after its coordination service, and is then failed over, is not held.

## The last minute

A primary that was retired 45 s before a power cut started again (`field/13`). The minute served two purposes: it kept ordinary restarts out of `status`, and it outlasted the outage's own effects. Only the second matters once the outage has come.

| option | flaw |
| --- | --- |
| A delay of 5 s for every hold | Each restart in standby becomes a hold, a warning and a failing `doctor`. Racks that lose power 10 s apart hold each other's instances. |
| At the arming, compare the start of the downtime with the machine's suspension | A cold term start suspends all machines at a ledger time that says nothing about the cut, as above. |
| Mark the downtime if its machine is still confirmed 5 s later | That infers a heartbeat from a missing suspension, which lag or a larger `--machine-timeout` delays. |
| **The review states the longest silence of a confirmed machine. The ledger marks each reported downtime that began before it, and holds the marked ones when standby ends** | Chosen. It costs one more bit of the 4 bytes, which leaves 17 years of ledger time. |

Waiting for all machines, and not only the instance's own, means that a dependency's dead machine is suspended before the mark, and so excuses its dependent.

An orderly shutdown also stops instances while their agents report, and the drain rule needs 10 instances. Two facts tell it from a retirement:

- Agents have reported the end of over half of the probed instances. That covers a script that stops the services and then lets the battery run out.
- The machine's agent was told to exit. It stores that in a link, and registers with it in the next boot. The arming can precede that registration, so the hold is provisional until then: it is safe first, and released later.

What remains: a primary that is retired within a minute before an orderly shutdown of its machine looks like one that the shutdown stopped, and so does a machine that dies within a minute before the others.
The price: an instance that the normal scheduler was restarting at the cut, and that had been down for 5 s, is held. Nothing tells it from a retired one.

## Cost

Real, on a loaded 32-core machine, with 2.1 million instances (`go test ./internal/server/control -run '^$' -bench DowntimeReviews -benchtime 1x`). A review takes 1 ms, the first one 25 to 108 ms, and one
in which every instance is down 47 ms. The entry that suspends all machines after a power cut takes 315 ms in standby and 171 ms otherwise. It took 470 ms when it visited the instances by machine.

## A planned outage

`lumen stop region` was refused in standby, and after `lumen arm` it skipped every handed-over machine. A procedure of three commands would have had one wrong order, in which the drain becomes
holds. So the one command now arms the region and ends what Lumen started. Smaller targets stay refused, because Lumen could not start them again.

## Evidence

The tests were copied to commit `927113b`, which has the code of the first release. The D1 test ran there without its checks of the new texts.

| test | there |
| --- | --- |
| `TestD1RetiredPrimariesAreNotStarted` | "the retired primary of orders takes writes", and so does that of billing, whose machine had died |
| `TestD8PlannedOutageInStandbyEndsInUnattendedStart` | "stop refused: the region is in standby" |
| `TestE7DoctorFailsInStandbyWithoutReadyServices` | `doctor` exits with status 0 |
| `TestE7RemovedDeadMachineIsNamedWithItsFence` | `doctor` does not name the machine |

The protocol simulation uses a delay of 6 s, and checks each entry for a hold that is early, missing or lost, and for a grant during one. `lumen verify` checks the last of these from a history.
The first check for a missing hold applied only to regions of under 10 instances, and let the mutation `no_downtime_hold` pass 300 seeds. It now counts the instances that are down, and catches it at the 43rd.
