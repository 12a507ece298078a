# A stored identity for instances and their data directories

**Problem.** A move, a port change and a machine's rename were each a removal and an addition. The plan then inferred which row continued which, and agents derived a directory's name from
the rows. That inference had five tables, nine ranks and a query to the destination's agent, and caused 58 of the first 428 recorded bugs (model-labelled). Each fix added a table, and the plan
still forgot a directory once its row was reused.

**Invariant.** Each row has a UID that never changes, and at most one row of a UID is declared. A process is launched only in a directory whose `identity` has its UID, and a UID has at most one open grant.

## The UID

| option | why not, or why |
| --- | --- |
| A hash of machine, port and occurrence at the first declaration | An instance that is declared again, also after `lumen recover`, would find its directory with no further rule. But the UID is reused, so a stale directory looks current. |
| Epoch and ordinal | A service that loses its row and is declared again restarts its ordinals within one epoch. |
| 128 random bits for each row | 34 MB on every agent for 2.1M rows (computed). |
| **Series and ordinal** | The series is the ledger's generation, which has the epoch and rises at each activation. It is stored once for each service and epoch. Only a row that inherits a UID has an entry. |

The first encoding compressed those entries in one section. After three changes that each rename 40 of 400 machines, the move of one instance then took 40,675 bytes of a 196,078-byte plan
(`TestSmallChangeAltersFewBytesOfThePlan`, which allows 5%). The entries hardly compress, so they and the ids are now stored uncompressed, and a difference stays small.

The rules of the matching use maps, which first made a large change 1.6 to 2.4 times as expensive. A merge of two sorted lists now settles the unchanged entries before them.
Real, `BenchmarkRepeatedChanges` cut to 20 changes that each move 5% of 2.1M instances; user CPU time of one run each, on a loaded host:

| services | `b72c9077` | maps alone | with the merge |
| --- | ---: | ---: | ---: |
| gated | 35 s | 57 s | 32 s |
| daemon | 38 s | 91 s | 43 s |

The daemons' plan then takes 15.8 MB instead of 15.5 MB, and 35 MiB instead of 34 MiB on an agent.

## The directory

The agent cannot tell a new instance from one that the plan has forgotten and a manifest declares again. Three answers were considered:

- An empty directory silently starts a database without its data.
- A refusal stalls a machine that leaves and rejoins under the sync.
- **The new UID takes over the forgotten directory with its `id` or port**, as the name did before. The identity keeps the former UIDs, so that a rollback takes it back.
  Creating a directory marks the older ones of its port as superseded; otherwise an instance whose directory an operator has deleted would take a forgotten sibling's.

A moved instance never takes one over. A rename without `renamed_from` is recognized by its address, because the former procedure would otherwise have ended in empty directories.
Only names of the generated form are scanned, so a backup beside a directory is no second owner. The identity has the cluster's fingerprint, because a second `lumen init` repeats the UIDs.

Directories are created when the plan arrives, not at the launch: launches come one layer at a time and would share no sync. Each service has its own scan and lock, so a hung disk delays no other.
`syncfs` would need two calls for a machine, but waits for every database on that file system. Instead all files take each step together: write, sync, rename, sync.

Real, `go test ./internal/agent/instancedir -run '^$' -bench . -benchtime 20x`, 52 instances, AMD EPYC and ext4, on a host with a load average above 500, so only CPU time is given:

| CPU time for each instance | µs |
| --- | ---: |
| The first start of a machine, with two `mkdir` calls that the launch made before | 1,376 and 1,572 |
| A later start of the agent | 171 |
| A launch: one read and one `lstat`. It replaces a scan and a write of `last-launch`. | 25 |

## The migration

The first idea was that an upgraded agent writes identities under each plan of format 2. A leader of the earlier release drops stored UIDs, so each of its changes would relabel directories, and a machine
that missed one would hold a wrong identity that looks valid. So nothing is written under format 2. The first plan of format 3 derives the UIDs from the old records, and its rows still name the old
directories, so a machine may be away during the switch. A directory that two instances may have had gets no identity, and so needs a decision.

While an earlier build remains, the new matching also derives the old records from the UIDs (`legacy_format.go`). Refusing changes instead would have stopped the sync for the days of an upgrade.
The leader asks the agents for their format at a change. A field of the registration would have missed each agent that registered before the entries had version 4.
It waits for 98% of the machines, not for the confirmed ones: early in a recovery those are few, and the others could not join.

`TestEveryInstanceFindsItsOwnData` found two faults of this migration. A rollback to a version without UIDs matched a reused row's directory name to another instance's, which needed the table of aliases.
And one flag for both "left" and "superseded" lost the link between the rows of a removed instance. A first version also dropped the tracing of the first two releases' rows; `plans/19` and `plans/70` then needed decisions, so it stayed.

## What remains

A move or a port change still adds a row, which inherits the UID. Updating the row in place needs no new format:

- `Successor.assignRows` is the one place that chooses rows. In place, the row keeps its UID, and gets an entry in `inherited` so that it takes over no directory. If it owns a directory without an identity, it also needs one in `legacyDirectories`.
- `Plan.Moves` must then hold the origin's placement instead of a row, in a new field.
- `ListReusedRows` and `HasSameInstance` take another machine for a reuse, and must compare UIDs. `Topology.checkDeclaration` requires a fixed placement for each ordinal.
- The ledger must refuse an update with an open grant, so `--stop-removed` becomes a stop and then an activation. Reports without a generation need the plan's revision.
- Then `isVacated`, `HoldPredecessor`, and the passing of holds and completions serve only the replay of stored entries.
