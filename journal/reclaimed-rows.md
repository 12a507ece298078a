# Reclaiming removed rows

## Problem

Every change appended rows. With 5% of the instances moved each night, an agent passed 64 MiB on night 5, and the leader took 1.6 GiB on night 31. The remedy was a procedure that replaced the cluster.
[Plan changes](plan-changes.md#removed-rows) had rejected the reuse of IDs, because rollback, stored records, data directories and the checker all relied on one meaning for each.

## Decisions

| question | chosen | rejected |
| --- | --- | --- |
| How rows go | An added instance takes an idle removed row. No table shrinks, and nothing that stays declared changes its ID. | Renumbering: processes carry their ID in a marker, so every grant would need a translation, also on an agent that has missed many versions. |
| Which row | One of its own service first, and never one of its own machine. The ledger already drops a report about another machine's instance. | An epoch in every ID: replacements and preparations have the upper bits. |
| An agent that is away | Rows are reused regardless, and its old messages are recognized. | Waiting until it has confirmed the removal: a dead machine would keep every row that a scheduler ever placed on it. |
| Machines and services | The row passes on after its last instance row has. For every table that is a rename of an empty row. | Reuse together with leftover instance rows: a new service could revive one, with the completion of the old. |
| A machine's old certificate | Hosts compare its name with the plan's, beside the ID. | An entry in the revocation list for each removed machine, which would grow instead. |
| Rollback | By names and placements | By IDs, which would keep every row of version 1 for good. |
| Histories | The plan stores an ordinal for each row, which is never reused. | A checker that follows reuse: it would share the product's assumption. |
| Domains | Not reclaimed. They are physical, and an open grant may be charged to a removed one. | |
| Recordings | The first 16 and the last 8 segments of a recovery. Under the size limit, the first of the latest recovery go last. | The oldest first: about 15 changes of a large plan would delete the recovery that a report is about. |

## What could still mean the former instance

| message or file | guard |
| --- | --- |
| A process, a preparation, a replacement | The row is not reused. The activation checks that again. |
| The report of a grant | Its generation differs. |
| A state file or an entry of the state holder | The agent deletes it at the change, or at its start if the generation is below the plan's `base_generation`. |
| A completion in a delayed registration | The reused row has a higher generation. |
| A probe result or a caller, which have no generation | The leader ignores the reports of an agent that lacks two plans. An ID needs four to return to its machine. |
| An operator's queued command | The leader drops it. |
| A process behind a false fence, on a machine that was removed and declared again | The agent stops it. |

The last four were missing from the first version, and came from a review of each message type, not from a failing seed. That version relied on "never the same machine", but an ID can go to another machine and back.
It also kept for good the rows of a fenced machine, which is how most machines leave, and both rows of each port change.
