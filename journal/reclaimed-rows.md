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
| Domains | The row passes on once no other row lies in it, and no open grant is charged to it. | Never, as at first: domains that a scheduler derives from labels come and go too. |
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

Two more faults came with the reuse of service IDs or outlasted that review. A rollback kept the commands under the earlier version's service IDs, which only a test with real processes showed.
And a report credited the start of a former instance to the new holder of its ID.

## Rows over a year

`go test ./internal/plan -run '^$' -bench RepeatedChanges -benchtime 1x`, at `69f6949`. Each change moves 5% of the instances and replaces 40 machines and 20 services.

| changes | instance rows | machine rows | service rows | file, MB | on an agent, MiB |
| --- | ---: | ---: | ---: | ---: | ---: |
| 0 | 2,100,000 | 40,000 | 18,000 | 1.3 | 17 |
| 7 | 2,237,431 | 40,080 | 18,040 | 14.2 | 31 |
| 100 | 2,284,704 | 40,707 | 18,878 | 16.2 | 33 |
| 200 | 2,291,337 | 40,871 | 19,003 | 16.8 | 33 |
| 365 | 2,294,529 | 41,050 | 19,094 | 17.5 | 34 |
| 365, daemons instead of gated services | 2,336,450 | 42,021 | 18,998 | 18.4 | 36 |

The guess was that removed machines and services lingered because their instance rows were taken last. Taking those first reduced the surplus machines after 30 changes (daemons: 499 to 170), and did nothing for the services (901 to 874 after 100).
There were two other causes. Those rows were taken in the order of their IDs, so the last rows of many machines waited behind the thousands of one large service. And two rows that had exchanged their data directories kept each other.

| after 365 changes | machine rows: gated, daemons | service rows: gated, daemons |
| --- | ---: | ---: |
| By ID | 41,050; 42,021 | 19,094; 18,998 |
| Rows of the smallest machine or service first | 40,101; 41,697 | 18,048; 18,097 |
| And no directory keeps a row of a revoked machine (`0665a7f`); gated services inherit none | 40,085 with daemons | 18,094 with daemons |

## Memory

A fragmented plan is stored in the packed form that an agent uses, uncompressed, so that the file which a relay serves and its tables are the same bytes. The first version compressed differences instead; the two were not measured against each other.
The figures below are resident memory after a few changes, from `benchmarks/changes`; one run each, on a shared host.

| change | gain |
| --- | --- |
| A variable of the agent's outer loop kept its first plan alive. | An agent: 72 to 54 MiB |
| A node decodes the plan of `lumen init` only on demand, drops its cached diagnosis, and returns memory after an activation. | A node: about 1,050 to 720 MiB |
| It returns memory again after the snapshot. | 720 to 480 MiB |
| An agent collects twice, because pooled buffers survive one collection. | A relay: 68 to 60 MiB |
| The leader collects at 10% growth during a change (`e73d30b`). | None: a peak of 1,067 against 1,074 MiB. Removed. |

## Simulation

At `69f6949`, 8,000 seeds of `TestSeedsWithReusedIDs` reused 22,134 instance, 4,260 machine and 5,633 service IDs without a violation. Seed 2,251,598 failed the recovery check:
it demanded a group member whose quorum a hung start kept from its power. `e87556a` corrects the check for such members. Reusing the ID of an open grant, or keeping the old record, fails within the first 3 seeds.

[Plan changes as differences](plan-differences.md) continues this entry.
