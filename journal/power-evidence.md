# Evidence that a silent machine is off

## Problem

The ledger charged a dead machine's instances until an operator fenced it. With a quarter of the domains dark, that is a quarter of all `run_watts`, just when the supply is short.

## The fence agent

A reading is the operator's fence with another author. It carries the ledger index at which the agent was started, and the existing check refuses it if the machine registered or was suspended after that.
Grants go only to confirmed machines, so this places the reading after the last grant. A late answer, or one of a deposed leader, needs no further rule.

| option | result |
| --- | --- |
| One control for each reading | Not built. 10,000 dark machines would displace all 10,000 events that the ledger keeps, and rebuild the reservations for each. |
| The readings of one second in one entry, with one event | Chosen |
| A new secret file for the options | Not built. It would have to pass through `init`, `apply`, `rollback`, `member add` and `recover`. |
| The options as the launch fields of the service `orchestrator` | Chosen. Machines get launch fields by instance, and it has none. |

The source of the agents' library showed a trap that its manual does not: **with any argument, an agent ignores its standard input**, and so `action=status`. Its default action is a reboot.
Lumen therefore appends `--action=status` to a command that has arguments, and refuses flags for a program named `fence_*`, which would read one device for all machines.

## The shared feed

The rule is "most machines fell silent together and rebooted, so the others lost power too". The question is which boot of another machine that covers.

| option | result |
| --- | --- |
| Every machine that fell silent within the same 15 s | Wrong on paper. After a cut of one second, a fast machine reboots, gets grants and is partitioned, all before the slowest is suspended. |
| Every boot that registered before the majority was last *heard* | Chosen. The watermark already gives that index, and no boot above it has a grant. It also covers a machine that was dead before the cut. |

Each machine keeps three small records, for its present boot and its last two confirmed ones, so the ledger checks the evidence itself, and a failover loses none. Only "together" rests on time.
The first version kept one earlier boot. A second cut while the region booted then split the majority between two outages, and freed nothing. A third one still can, which errs on the safe side.

Freeing the power by closing the grants would have been less code, but a closed grant permits a `move` or a replacement. The machine has a flag instead, and is charged nothing while it is set.

## Checks

The protocol simulation keeps both declarations true, and requires that the registered boot of every machine that the ledger takes to be off has ended. Its agent answers up to 40 s late.
Rules that matter only when a declaration is false have explicit cases instead.

Its first 800 seeds found no false release, and three faults elsewhere: a group that a start limit keeps from forming had its surge reserved for good; an `after_fence` replacement and the
original that it displaces counted twice toward `min_ready`; and the history recorded a lowered `min_ready` before a handover of the same entry.

Seeds 20,000,000 to 20,019,999 then ran in three parts, at three successive commits. None had a false release, an exceeded budget or a second process. Seven failed for other reasons:

| seeds | failure | state |
| --- | --- | --- |
| 20,007,990 | A replaced instance without attempts kept its reservation. | Fixed, with an explicit case |
| 20,004,774, 20,008,439, 20,017,823 | A replacement waits on its host for a dependency with `scope: machine`. | [Fixed](seed-sweeps.md), with explicit cases |
| 20,002,119 | An instance that waits behind a hung start is not lost, so its service gets too few replacements. | Fixed, with explicit cases |
| 20,012,968 | The members of a group keep failing, and one counts as able to start. | Not reproduced. Four other seeds with this failure were [errors of the check](seed-sweeps.md#the-checks-themselves). |
| 20,018,496 | P5: after a pause of 32 s, the leader vouches for a machine that has lost power meanwhile. | Fixed, with explicit cases |
