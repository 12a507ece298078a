# The cost of a diagnosis at 5 times the region

**Problem.** `status`, `explain` and `/metrics` took about 15 times as long at 5 times the size, and should take under 1 s there.
The question for a larger machine was where that time goes, since the simulation that makes such a ledger needs over 5 GiB.

**Method.** Ledgers of simulated recoveries were saved at seven moments, and two of them were also aged by 15 minutes. Every build diagnosed the same nine, and a hash of the progress, the forecast and two explanations was compared.
The hashes of each committed step equal those of the original. They caught one mistake before its commit: instances with a machine-scope edge were no longer expected to be replaced.

## Causes

- The count of instances was quadratic. It had one worker for each 5,000 machines, and each scanned all instances and allocated a table of all services: 40 scans and over 500 MiB.
- The rest was linear in instructions, and bound by memory latency. Tables by machine no longer fit a core's cache. The draw of an instance read two rows of its machine, which made `explain domain/site` take 2 to 3 s.
- Even sequential loops waited for memory on these hosts, if their body was long. The profile suggests that hardware prefetching does little there; that was not confirmed.
- The pass in dependency order and the forecast's model each visited every instance on one core.

## Steps

Milliseconds, the best of 3 calls, on one 8-core virtual machine. Its speed varied by half between runs. Only the last two columns were alternated, in a slower period than the second.

| | original | 1: shards (`041746c`) | 2: less serial work (`b02cd0f`) | 3: groups (`ac64808`) |
| --- | ---: | ---: | ---: | ---: |
| Diagnosis, all dark | 2,560 | 521 | 704 | 409 |
| Diagnosis, machines booting | 2,633 | 1,220 | 1,097 | 1,017 |
| Diagnosis, at the peak | 1,910 | 474 | 667 | 379 |
| Diagnosis, after an hour with lost machines | 637 | 267 | 334 | 246 |
| Forecast, at the peak | 1,085 | 284 | 260 | 293 |
| `explain domain/site`, at the peak | 2,301 | 187 | 160 | 150 |
| Decisions, all dark and overdue | 2,126 | 1,283 | 444 | 489 |

The last row's last two figures are from other runs.

1. Each pass is split into at most 8 shards of services, with prefetching. A machine has 16 bytes of counters, and its whole tally is computed on demand. `DrawReader` reads no machine row for an ordinary instance.
   The shard count is fixed, so that the forecast's sums do not depend on the host.
2. Machine-scope waits are found in the shards. The forecast takes its surplus from a heap, and each trial reads one row for a service.
3. Instances of a service with the same check form a group, and the serial pass visits only groups.

**What failed.** Prefetching the rows of 32 services ahead of the serial pass gained nothing that could be measured, and prefetching the array that it writes made it slower. Neither was kept.

**Not built.** Diagnosing independent services concurrently would make the order of blockers depend on timing. Answering from an old diagnosis while the next is computed would hide the cost, and not help the first call.

## What is left

- While machines boot, each dark one is a blocker. `c627268` puts them in one group for each service, so `status` now names the first of them. It also merges blockers before it sorts them, and keeps each machine's domain beside its load in the forecast.
  On one 8-core host, the whole status went from 804 to 570 ms with all machines dark, and the summary from 164 to 85 ms while they boot. **The whole status while they boot showed no gain:** 1,464 and 1,421 ms.
  An unchanged step took twice as long in that second run, so the host was slower. The runs were not alternated or repeated.
- Ranking the decisions costs as much as the services that wait for each batch of 64. With 2,841 decisions the whole summary took 0.17 s. Tens of thousands were not measured.
- Three passes still visit every instance. Beside the storm they [miss the target](../docs/performance.md#five-times-the-region). Counters that the ledger keeps current would avoid the first of them, at a cost to every entry, and were not built.
