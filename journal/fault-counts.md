# Known issues, by the faults that they need

**Problem.** The README listed wrong answers that need no fault beside ones that need four, in one order. Each entry below was read against its code, and counted (model-labelled).
A *fault* is an independent failure: a crash, a partition, a lost file or a stolen key. An outage, an upgrade and a restart by an operator are plain use. Those of at most one fault were to be fixed.
The entries about lost moves, empty directories, pods and saturated machines have their own entries.

| entry | faults | result |
| --- | --- | --- |
| A removed machine that is on loses its `idle_watts` | 0: its agent is stopped | [Fixed](bugs/reading-idle-watts-of-revoked-machine.md) |
| A stop does not wait for a service that `fef1084` removed | 0 | Fixed. A removed service without a stored dependency stops first. That also orders one that never had any, which costs its `stop_timeout`. |
| The unit of an `external` dependency stops early | 0 | Fixed for UDP ports and for units with the service's name. The rest is [below](#units-that-nothing-links). |
| A `oneshot` runs again | 0: an upgrade restarts the agent and kills the holder | [Fixed](bugs/success-lost-after-the-holders-answer.md) |
| An outage ends the stop on a machine that is cut off | 1 | [Fixed](bugs/outage-ends-stop-of-silent-machine.md) |
| The key of a machine issuer acts as any machine | 1 | [Stays](#the-issuers-key) |
| `ledger/74`: a stop outlasts the boot of a machine that was off | 1, and it only delays | [Stays](#the-order-of-a-boot-and-a-stop) |
| `lumen recover` ends standby | 2 lost disks | [Fixed](#what-lumen-recover-keeps) |
| An old majority stays a second ledger | 2: a majority is cut off, and then returns | [Fixed](#the-old-nodes) wherever a new node reaches it |
| `ledger/100`: a stop ends in a boot that has not registered | 2: a late agent, and an outage that spares its machine | [Stays](#the-order-of-a-boot-and-a-stop) |
| A unit's `ExecStartPre=` runs without a grant | 2 kills within milliseconds | Stays. Each further `ExecCondition=` tolerates one more kill, and one whose failure counts [skips the unit for good](gated-starts.md#systemd). |
| `record/13`: a healthy machine is suspended | 3 lossy links | Stays. [No TCP option bounds the stall](heartbeat-paths.md#packet-loss). |
| An instance runs twice without any record of its launch | 3, and a process that overwrites its limits | Stays. The guarantees assume one of the four records. |
| A process is listed as another service after `lumen recover` | 2 lost disks, an old backup and lost state files | Stays |

## What `lumen recover` keeps

The first guess was that a fence and `stay-off` keep things from running, and should therefore be carried. They do the opposite: they free watts and permit replacements, and carrying them [caused a duplicate](bugs/repair-71-ended-fence.md).
So each control is split into what it permits, which ends unless it is repeated, and what it forbids, which is kept.

| control | permits | forbids |
| --- | --- | --- |
| A waiver, a lowered `min_ready`, a raised budget, `stay-off` | Starts | Nothing |
| A fence | Starts and replacements | The grants that it closed. They are stopped if the machine returns with them, which is right however old the source is: a later grant has a higher generation. |
| Standby | The opening of gates | Every grant. It also holds retired instances, so its end could start a former primary at the next outage. |

Standby cannot be split, so it is kept, and ended by evidence. The usual case of an old backup and an outage arms the region as any outage does. A lost `lumen arm` shows in a later grant behind a closed gate, before that gate can open.
What remains is a lost `arm`, less than half of the machines rebooted, and one without a grant whose gate then opens as in any standby. The command lists that among its losses.
A pause in place of standby would forbid both, but would also hold the next cold start.

## The old nodes

An old majority was already unable to duplicate an instance or exceed a budget: it serves only machines that the new ledger charges their worst case, and beside which it replaces nothing.
It could still start what the new ledger had stopped or paused. During a full partition nothing can prevent that, since it then looks like a ledger whose other machines are dead.

| how it learns of the new epoch | verdict |
| --- | --- |
| An agent or witness tells it | One machine could then stop a healthy ledger. A proof would need a stored, signed statement on each agent, and a route that admits revoked nodes. Not built. |
| `lumen recover` calls it | It could not reach them; that is the case. |
| **The new nodes keep calling it** | Chosen. The caller's certificate is the proof, because only `lumen recover` issues one of a later epoch. |

Only the nodes that the command wrote call, and only those of the last lost membership are called.

## The order of a boot and a stop

`ledger/74` and `ledger/100` both concern a machine that was silent at the stop, and that then registers a new boot. The ledger gets the same entries whether that boot came before or after the stop.
It keeps the stop, unless half of the machines have lost power since. Either fixed choice turns one script into the other, so only a clock can separate them.

The machine's uptime can, while ledger time runs. It must be read after an entry of known time, because a delayed registration would make the boot look later.
That takes a field in the heartbeats and a time for each order. It would end `ledger/74`, which costs one `lumen start`, and [not `ledger/100`](controls.md#controls-that-stay-lost). It was not built.

## The issuer's key

| stored fact | flaw |
| --- | --- |
| The first key with which a machine registered | A machine that has lost its disk has another key, and would wait for an operator in the cold start. Relays verify their groups too, so each would need the keys before it can hear a leader. |
| The issuer may sign only for machines that were added after it, or whose issue is recorded | `lumen provision` records that issue with the operator's certificate that lies beside the issuer's key, so a thief does too. It would also lock out the machines that an issuer has provisioned so far. |

That certificate can also run any command on any machine through `lumen apply`. A limit on the issuer therefore protects nothing until operators have narrower roles. Neither was built.

## Units that nothing links

Without root, an agent can neither read another user's descriptors nor start a barrier. An instance without a port, whose scripts control a unit of another name, shows that unit nowhere.
Holding every unit until `lumen shutdown` ends would deadlock a `stop_command` that stops one. Naming the unit in the `stop_command` or the probe is the fix that an operator has.
