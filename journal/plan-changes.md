# Plan changes

## Problem

A hard cycle or a dark machine is found during a recovery, when the plan can least be replaced by a new cluster. Ledger records, views, grants and the agents'
directories all name instances by dense IDs, and 40,000 agents each hold the plan.

## Decisions

| question | chosen | rejected |
| --- | --- | --- |
| IDs | Append-only, with removed rows. A report, a grant or a stored process means the same under every version. | Dense IDs per version: every message needs a version and a translation, and a sleeping agent needs the whole chain. |
| Replication | Parts of 256 KiB in the Raft log, and the plan in snapshots | A side channel with its own quorum: wiped and rolled-back nodes would need a second repair protocol. |
| The plan of a grant | The activation raises the generation, so a generation identifies its plan. Former watts and domains are a short list by generation. | A version or a charge in each of 2.1 million records |
| Unlaunched older grants | The agent returns them. | Launching them: a process could get the command of one plan and the charge of another. |
| Distribution | Agents fetch the staged plan before the activation, through their relays. | Fetching afterwards: views would be stale, and lookups would wait, for the whole transfer. |
| Views | Sent again in full, and replaced together with the plan | Migrating bitmaps in every agent and relay |
| Derived state | Rebuilt as after a snapshot, scheduler included. This is the pause. Backoffs and soft timers start again. | Incremental updates: a second path to every index, which only plan changes would exercise. |
| A move and the old manifest | The move stays until the manifest agrees, or `--revert-moves`. | The manifest wins: the next unrelated repair would undo the move. |
| A removed machine | The plan revokes it once it has no open grant, so a rollback restores it. | The revocation list: a wrong export would cost a new certificate on every machine that it omitted. |
| Histories | They name an instance by an ordinal that never changes, and hold each version's declarations. | The plan itself: the checker would share the compiler's decisions. |

A new instance waits while a removed one runs on its port. Otherwise the old process would pass the new one's probe.

## What the tests found

- Simulated seed 2,000,172 never ended. The report of a removed instance made it a candidate of the scheduler, in the slot of another instance, which no pass could
  then remove. The leader would have used a core and unbounded memory. The drills had passed.
- Two seeds showed false budget violations: the rehearsal kept warmups by the checker's instance IDs, which a new version renumbers.
- An agent crashed on the first plan that gave it a new service. The simulation models that part of the driver; only real processes showed it.
- 5 of 2,000 seeds did not recover. A plan change had left a starting member in a group that can never form, which one plan alone would not have begun. In seed 2,000,291
  the scheduler held power and `max_starts` for the missing members, and four unrelated services stalled. It now drops that hold, also after a fence. Treating every group
  above a machine's `max_starts` as a quorum fixed the seed too, but would drop the hold of a group that can still reach `min_ready`.
  The [other four](../docs/testing.md#protocol-simulation) need an operator.

[Changing the plan](../docs/apply.md#cost) has the measurements.

## At full size

The first change in a drill of 40,000 agents on one host never activated: 17 s after the command the host saturated, with 171,865 suspensions in 75 s. The guess was that all agents
fetched their commands and synced two files at once, on one disk. Agents that share a process now take turns, 40 ms apart. The host then stayed 15 to 43% idle while the plan was
staged, and the region served at 2,106 s. That is one run of each, with other commits between them.

The activation is what remains. It took the leader 2.9 s, where the benchmark takes 0.7 s, and then every view is replaced at once, which saturated the host again. Neither was profiled.
