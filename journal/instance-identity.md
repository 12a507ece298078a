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
  Among several such directories a stored rank first chose the last; they now need a decision. Creating a directory marks the older ones of its port as superseded; otherwise an instance whose directory an operator has deleted would take a forgotten sibling's.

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

## Rows in place, and why a placement keeps its row

The plan was to update the row at a move, a port change or a rename, after a stop and a wait, so that the ledger would pass nothing between rows. It was dropped on reading, and not built.
`repair/124` shows on real processes the three documented behaviors that it cannot keep:

| behavior | stop, wait, and activate | activate, and update the row by a second version |
| --- | --- | --- |
| `apply --stop-removed` takes effect at once beside a dead machine, or a process that ignores its stop | The whole change, and every later one of the sync, waits for a fence | Kept |
| One command makes one version, for `--base-version` and the 10 retained ones | Kept | Each group of exits makes one, and the new port waits for its distribution |
| After a false fence and a move, the old process is charged, stopped and reported | Its ID then names the new placement | Likewise |

Two placements of one UID thus exist together, and each needs its watts, port, stop order and reports. That is what a row is. Updating only the rows without a grant would be a second mechanism,
and would delete nothing: a move must reset the record anyway, since a completion, a stop order and a hold belong to the data on one host. A row for each placement also keeps a report from outliving a move away and back:
it names the placement, whose observation the activation has cleared, and a reused row has a generation of its own.

With UIDs the ledger infers no pair. It takes the former row from the UID (`plan.FindFormerRow`), in one pass over the added rows instead of up to three. That also fixed two faults: a hold was lost at a removal
and a return with another port, and an ended hold came back with the former port. The inference serves only plans without UIDs, in the files `legacy_*.go`. It can go once no build writes format 2, apart from the replay.
Two rules without a UID remain, because the manual promises them: the only instance of a service waits for all removed ones, and a stop order passes between the ports of a stateless or gated service.

## No empty directory beside data

The first rule listed the suspicious cases: no identity, a UID that was never issued, and a mark of the plan on new machines. Each new way to break a UID was then a hole, and there were five.
The rule is now the inverse (`other_data.go`): all data of the service may be the instance's own, unless a stored fact says otherwise.

| fact that permits an empty directory | result |
| --- | --- |
| Only a declared UID | Any scale-down would stall a later instance on that machine, and in standby only at the next recovery. |
| Also a removal that keeps the machine and adds no instance | `plans/73` failed: a manifest that exchanges a machine, and a later move there, needed a decision that `b72c9077` did not. |
| A list in the plan of the UIDs that ended without a decision | Not built. It grows with each removed machine, on every agent. |
| Also a removal that keeps the machine and restores no UID | The property test found an instance that got a second UID at a rename, was removed with that, and got its first back in a later rollback. |
| **The same, except for an instance that has been removed itself** | Only such an instance can have had a later UID. One that gets a new UID at an undeclared rename can still start beside data that was retired under an earlier one, which `TestKnownInstanceStartsEmptyBesideDataRetiredUnderItsEarlierUID` shows: only the directory on the renamed machine links the two UIDs. The plan marks the rows as retired, and the agent copies that to the identity, which outlasts the row but not its epoch: a recovery may lose the removal. |

The price is one decision where a sibling moved away and was removed after the reuse of its row, or lost its row before the upgrade, or while its agent was down until that reuse.
Keeping those rows failed `TestIDsAreReusedWhileAnAgentIsDown`.
Without UIDs the only fact is a row that names the directory. The machine's name in `last-launch` was tried too, and failed once a machine returned after the reuse of some of its rows.

The property test accepts each refusal that this rule predicts, so it could not show that the rule refused ordinary histories. Reading, and a random search that accepts none, found four kinds (`repair/125`).
`TestScalingAtOnePortRefusesNoLaunch` is that search without moves and duplicates, with which the price above still shows. Each rule was narrowed:

| history | rule |
| --- | --- |
| Scaled away and declared again, and later moved beside a retired sibling's data | A return from a retirement is no restoration: the operator had ended the instance, so it had no other UID meanwhile. |
| Declared again before its first launch, as in standby | A restored instance takes over the directory of its port if there is no other data that may be its own. Writing the takeover when the plan arrives was rejected: `--new-data` could not undo it. |
| Three duplicates, then one, then two | Retired duplicates are taken in order, as their rows would have been. |
| Removed before the upgrade | The first plan with UIDs derives the retirement, unless a row on a removed machine may reveal a rename. |

After 12 changes of `BenchmarkRepeatedChanges/daemon` the marks make the plan 15.7 MB instead of 15.3 MB. The user CPU time is 25.7 s with and without them (real, one run each, on a loaded host).

A decision stayed in the plan, so `--new-data` also covered a later loss of the identity, and a chosen name could take a later sibling's directory. Clearing it at the next change leaves the time until then.
The agent now ends it at the launch, by a file outside the directory. The decision has the ledger's generation, so repeating it is a new one.

## Moves that `lumen recover` loses

An agent with a lost plan does not register, so two inventories with one UID never meet in the ledger. The leader therefore asks 32 unaccounted machines a second for their plan, compares the UIDs, and stops and holds what that places on an unaccounted machine.
The first version also set a stop order, which passed to the next placement of an only instance, and stopped the process that it was to protect (`repair/126`).
The comparison alone loses the race against the former machine, which was off during the move and so joins first. Waiting for all machines would make each dead one block all data. Instances with data wait for half of them:
a version that most machines hold then always comes first. As a rule for every recovery that failed `TestRecoveryFromCorruptNodesWithoutWitnesses`, in which one machine of three must start without an operator.
It therefore applies only if the sources are a minority of the nodes. What remains needs holders that are all unreachable, and either backups of most nodes or half of the machines without that version.

## Tests

`TestEveryInstanceFindsItsOwnData` also renames without a declaration and deletes identities. It found that a move without UIDs could take a sibling's directory on such a machine; that now needs `--directories-checked`.
Two more wrong directories each took over 1,000 sequences: the reuse of a row renumbered the name of a removed duplicate, and a restored UID took over a sibling's directory by its port.
`TestNoUIDHasTwoProcesses` drives the ledger through `lumen recover`, which the protocol simulation lacks. It found [a panic](bugs/property-rollback-panics-after-recover.md), and that comparing version numbers missed a lost plan after a second recovery.
It assumes that the lost ledger's stops have ended, and that an agent with a lost plan is reachable.
