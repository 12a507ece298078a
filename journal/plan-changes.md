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
| Views | Each bitmap is resized, and the bits that differ are ordinary changes. A view that skips a version is sent in full. | Sending every view in full, as until `ff2a11a` |
| Derived state | Rebuilt as after a snapshot, scheduler included. The leader does that ahead, from a copy. Backoffs and soft timers start again. | Incremental updates for each kind of change: a second path to every index, which only plan changes would exercise. |
| Removed rows | A limit, warnings, and a new cluster in standby | Reusing IDs: see below. |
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

## At full size

The first change in a drill of 40,000 agents on one host never activated: 17 s after the command the host saturated, with 171,865 suspensions in 75 s. The guess was that all agents
fetched their commands and synced two files at once, on one disk. Agents that share a process now take turns, 40 ms apart. The host then stayed 15 to 43% idle while the plan was
staged, and the region served at 2,106 s. That is one run of each, with other commits between them.

The command then took 65 s, and the activation held the leader for 2.9 s. Agents switched after 4.8 s at the median, 16,557 healthy machines were suspended, and a node peaked at 1.24 GiB.

A profile of the benchmark gave 0.28 s to deriving the ledger's counters, 0.25 s to building the scheduler, and 0.3 s to the first wave. The other causes came from reading the code. The activation was pushed to
every agent, with a whole view and an assignment to acknowledge. And the drill's reader decoded the plan while five nodes wrote 1.6 MB each into a pipe of 1 MiB, through which every process sends its events.

| change | gain, by itself |
| --- | --- |
| The leader derives the next state and scheduler from a copy. The activation compares the records, and accounts again for those that differ. | From the activation to the next wave: 0.57 to 0.97 s before, 0.10 to 0.21 s after (benchmark, 32 cores, 6 runs each, with few changes after the copy) |
| Deltas cross the activation. | 3.8 KB per agent instead of 19 KB (benchmark) |
| The activation is pushed only to relays, and unchanged assignments are not sent again. | 80,000 fewer messages at once, or 9 s of CPU time at 118 µs each (computed) |
| The drill reads ahead of its decoder. An agent builds its specs while the plan is staged. | Not measured apart |
| Agents that share a process do not sync the staged file, and take turns of 12 ms instead of 40. | 28 s of the command (computed). This shortens only drills. |
| The delay before fetching launch fields follows the size of the change. | A move no longer waits up to 10 s (computed). |
| Matching sorts integers instead of structures. | 0.66 to 0.35 s of CPU time, twice per command (one profile each) |
| The compressor of launch fields has a window of 128 KiB, and the agent unmaps the fetching code afterwards. | The largest agent after a change: 74 MiB before, 46 after. Its peak: 103 and 71. The first run had 125 agents and the second 4, so part of this is the relay's. |
| A relay serves the plan before it has its own launch fields. | Staging with 16 agent processes: 15.7 s before, 8.7 s after (one run each, on different hosts, with random delays) |

Together: a pause of 0.23 s, no suspension, and 19 s for the command. The node's memory fell mostly by the [collector's setting](write-path.md).
The scan of all records remains, so the leader's activation still grows with the region: 0.1 s, and 0.3 to 0.45 s at 5 times. Followers keep the full rebuild, and a property test requires the same state from both paths.

What went wrong on the way:

- The prepared scheduler started its soft timers at the preparation, so waivers came early. 12 of 12,000 simulated seeds violated P4; the 200 of the short test had passed. The timers now start at the activation.
- A relay served the plan only after its own random delay. Its agents gave up after 8 s, and each asked a ledger node. Drills hide this, because there one agent fetches for its whole process.
- At 5 times, with 16 machines up, a relay's delay of up to 42 s outlasted the leader's idle timeout. The plan was activated without it, and 15 machines were suspended. The leader now waits for that window too; only a unit test covers this.
- The new timing took seed 2,000,133 to a group that `max_starts` keeps below `min_ready`. The recovery check had demanded the start of its idle member, and was corrected.

Open:

- The slowest agent switches after 3 to 3.6 s. The cause is not known.
- The third change in one drill cost an election, with 16,000 threads waiting for I/O. The guess is that 40,000 renames of unsynced files over existing ones made ext4 write them all at once, on the nodes' disk.
- An agent holds two plans and the decoder's garbage. Staying under 64 MiB would need a plan sent as a difference, and tables that both versions share.

## The cost in the first release

Later builds send [differences](plan-differences.md), push the activation, and prepare followers too.

Real, on one virtual machine with 32 AMD EPYC cores: 1% of the placements moved at the peak of a drill with 40,000 agents and 2.1 million instances. Two runs, both without a violation.

```sh
benchmarks/operator/apply.sh REGION_DIRECTORY DRILL_DIRECTORY      # the first run, on a kept drill
benchmarks/commands/time_commands.py ./lumen drill --scale 1 --seed 402
```

| | target | result |
| --- | --- | --- |
| From the last entry before the activation to the first launch under the new plan | Under 1 s | 0.23 s; at most 0.45 s |
| The activation on the leader; on a follower, which grants do not wait for | | 0.10 and 0.11 s; 0.4 to 1.0 s |
| Healthy machines suspended | None | None |
| Failed lookups | None | **1 had no response within 500 ms** in the first run. The second had 52 failures among 97,122 in all, which were not dated. |
| An agent's switch: median, p99 and maximum | | 0.5, 1.1 and 3.1 s; 0.6, 1.3 and 3.6 s |
| The command | | 19 and 24 s. For 12 s of that, the agents that share a process take turns. |
| A node's peak memory | Under 1 GiB | 928 and 760 MiB |

The second run went on with a rollback and a move, which the 0.45 s includes. **After the move the ledger had no leader for 4 s.** The host's one disk served all agents and nodes, and 16,000 threads were waiting for I/O. No machine was suspended.

With 16 agent processes and the full plan on 8 cores, the command takes 12 s. **An agent [exceeds its memory target](../docs/performance.md#a-year-of-plan-changes) for some seconds.**
With the plan of 5 times the region, the activation takes the leader 0.3 to 0.45 s, and a follower 4 to 5 s.
`go test ./internal/server -run '^$' -bench PlanChange -benchtime 1x` times the leader's steps alone.

## Removed rows

This was the decision of the first release. Rows are now [reclaimed](reclaimed-rows.md).

Each change that moves 1% adds 21,000 rows, and at first 1 MiB on every agent. Reusing the ID of a removed row within its service would bound the rows, and was not built.
An ID would no longer name one placement, on which rollback, the agent's stored records, the numbering of data directories and the checker all rely. It would also bound neither renamed services nor the agent's tables from ID to index,
which grow with every break in the order. A lower limit than the manifest's was rejected too: it would refuse a repair during an outage in order to save memory.
