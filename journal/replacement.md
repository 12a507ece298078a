# Instances that are in no plan

## Problem

With 1% of the machines dead at random, full-size regions left hundreds to over 3,000 services down, nearly all behind stateless instances.
A replacement has to be created by a ledger record. But every table of the ledger, the scheduler and the views is a flat array indexed by the
plan's instance ID, the plan is immutable and shared between goroutines, and each agent holds its own copy.

## Options

These were compared on paper, from the measured costs of the existing code. Only the last was built.

| option | why not |
| --- | --- |
| A plan version for each batch of replacements | A change takes 0.6 s to rebuild the scheduler on every node, pauses grants for 0.2 to 0.45 s, and makes 40,000 agents fetch 3 MB. Hung instances are lost one at a time, so there would be hundreds of versions. |
| Spare rows compiled into the plan | To cover `min_ready` of 70% of the services takes about 700,000 more rows. Their machines are fixed ahead, so they can be dead too, and each would hold commands that it does not run. |
| Rows appended to a copy of the plan | 33 MB are copied for each entry. A plan change that is prepared meanwhile gives the same IDs to other instances. An agent that restarts finds an ID that its plan lacks. |
| One row for each slot of each machine | The service of a row would change, which every index by service assumes it does not. The IDs move when a plan adds rows. |
| **An ID that describes itself** | Chosen |

## Choice

A replacement's ID is its original's ID below a number from 1 to 62, in the six bits that the limit of 20M instances leaves free. Service, port and
index follow from the ID and any plan. An agent that finds only the marker of a process knows what it is, and a lost ledger gets it back from an inventory.

- The ledger keeps them in a map beside the flat arrays. `GetInstance`, `GetPlacement` and `setInstance` take either kind of ID, so reports, registrations,
  stop orders, fences and the checks of a grant are the same code. `Changes.Instances` never lists one, so an observer that indexes a table cannot meet it.
- A view lists a service's ready replacements beside its bitmap, and a delta repeats that list only when it has changed.
- The host follows the dependencies and fetches the command when the replacement is created, which is usually long before its gate opens.

## Wrong guesses

- The first draft keyed the records by machine and ID, so that a falsely fenced machine could return with an ID that had been given to another. That needed a
  second copy of each function that takes an ID. Instead the record now stays on a fenced machine, without a grant, and keeps its ID taken.
- A delta from index 0 omits an empty list. A restarted relay then believed that the list had never changed, and would not have emptied the list of an agent behind it.
  Such a row now counts as a change of the list.

## Power

The steady draw of a replacement is taken from the capacity of the reservation sequence. The largest surge of those that wait is a floor under
the spare power, which other starts may borrow. A replacement is placed where the budget holds its `start_watts` beside every instance, or else beside the
unstarted instances of its own and higher priorities. The second test visits every instance, so it runs only when the first fails, and at most once a second.
Once its hard dependencies are ready, only its steady draw must fit beside those.

## What the searches found

The first version passed its scheduler tests, and on real processes every test passed at the first run. The protocol simulation and a liveness search with a dead
machine then found these stalls. The last two rows came from reading the code.

| fault | fix |
| --- | --- |
| A replacement that became ready freed one of its machine's `max_starts`, and nothing woke the instances behind it. | It wakes them. |
| A waiting replacement reserved its whole `start_watts` on top of all others. That left out its own dependency when this had to restart. | The surge is shared. A replacement that was placed after its dependencies is placed again if it loses them. |
| Placement required the replacement's surge beside the largest other one, also that of its own dependents, and counted a group's surge in every domain. | Only the steady draw, once the hard dependencies are ready. Members count where they are. |
| A soft dependency with machine scope ruled hosts out, and a service without a replacement never began its `soft_timeout`. | Only hard edges rule out, and only they make placement wait for room. |
| After a plan change, a ready replacement made its service look complete, so a soft edge to it with machine scope was never waived. | Only declared instances count there. |
| A replacement stayed on a host whose disk or start limit hung. | It is retired, and such a host is skipped. |
| A waiting replacement held the only slot that its dependency needed. | It gives the slot up. |
| Preemption knew replacements neither as victims nor as beneficiaries. | They are in the graph of needs, and placement counts the power of blocked starts for the service that they wait for. |

A wrong guess on the way: rebuilding the reservations only when a grant opens or closes. A start on a briefly silent machine then kept its `start_watts` reserved for good, in 7 of 30,000 regions.
The search went from 17 stalls in 2,000 regions to none in 25,000 (simulated).

The untimed first start of a drill runs a million times faster, so every start there is overdue at once. It creates no replacements.

## Results

Ten full-size `lost-machines` regions, simulated on 8-core virtual machines at commit `4c571bd` with `go run ./benchmarks/lostmachines -seed N`. "Need state" is that
program's own count from the inputs: services without `replace` that dead machines leave short, and those behind them. It compares the names, too. No run has a violation.

| seed | unserved | need state | replacements | `settled_seconds` | no dead machine | `replace: never`: unserved | its `settled_seconds` |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 1 | 642 | 642 | 833 | 3,610 | 3,534 | 2,641 | 3,536 |
| 2 | 335 | 335 | 4,798 | 2,757 | 2,706 | 2,750 | 3,218 |
| 3 | 324 | 324 | 8,218 | 2,851 | 2,865 | 612 | 2,834 |
| 4 | 680 | 680 | 727 | 2,185 | 2,236 | 5,499 | 2,155 |
| 5 | 311 | 311 | 1,334 | 2,455 | 2,421 | 695 | 2,221 |
| 6 | 263 | 263 | 4,448 | 2,335 | 2,327 | 549 | 2,456 |
| 7 | 747 | 747 | 2,158 | 2,431 | 2,443 | 1,057 | 2,703 |
| 8 | 124 | 124 | 1,446 | 2,470 | 2,463 | 9,260 | 2,133 |
| 9 | 672 | 672 | 933 | 2,155 | 2,028 | 998 | 2,241 |
| 10 | 632 | 632 | 1,459 | 2,401 | 2,395 | 1,013 | 2,397 |
| mean | 473 | 473 | 2,635 | 2,565 | 2,542 | 2,507 | 2,589 |

The mean is 0.9% from that without a dead machine, and single regions range from -2.3% to +6.3%. The comparison flatters replacement a little, since the services
that stay down need no start.

Protocol seeds 10,000,000 to 10,019,999 ran at commit `cabf73e` (simulated), and 9 failed. With the fixes of the next commits applied to that tree, 5 of those pass. These remained, and [were fixed later](seed-sweeps.md):

| seed | failure | reading of its trace |
| --- | --- | --- |
| 10,001,174 | `dead_answer`, by 74 ms | A declared instance exits while each commit takes over 5 s on slow disks. Its service has no replacement. |
| 10,011,375 | An instance beyond `min_ready` never starts | It fits exactly, but not beside the 1 W reserved for a crash loop of a higher priority, whose replacement draws another. |
| 10,013,068 | A group member never becomes ready | Its quorum has dead members and one that always fails. No replacement exists in the run. |
| 10,016,972 | A replacement is expected | After a plan change the original waits for its port, and so is not lost. The measures do not model held ports. |

## The cost of a search

A search checked each spare machine's pool, local dependencies and about 53 ports. Most searches in a generated region find nothing, because its ports count up on every machine.
Both the number of such searches and their cost grow with the region.

| option | verdict |
| --- | --- |
| Try a bounded sample of machines, and continue in the next round | Not built: a rare suitable machine would be found only after many rounds of 15 s. |
| Remember the searches that failed | Not built: each port, pool and set of local dependencies is another search, and any retirement can change the result. |
| For each port, pool and local dependency, a bit for each machine that it rules out | Built. Only those on at least one machine in 32 are stored, which bounds the memory to 4 bytes for each instance. |

A round also marks the machines that it finds full or blocked, and a full domain is skipped with all below it. A failed search now reads one word of each set for 64 machines.
With that alone, placement took 0.2% of the simulation at 16,000 machines, and counting the stalled instances of large services took 9.5%. That count is now kept for 15 s in a service of over 1,000 instances.

CPU seconds of `lumen simulate`, sampled by `perf` at 49 Hz on a busy host of 32 cores, for the regions of `tests/regression/field/03-replacement-search.py`. Each is one run, and the outcomes before and after are equal.

| machines | replacements | placement: before; after | all decisions on replacements: before; after | the whole run: before; after |
| ---: | ---: | --- | --- | --- |
| 4,000 | 9 | 1.2; under 0.02 | 1.7; 0.3 | 10; 8 |
| 16,000 | 301 | 203; 0.08 | 210; 1.2 | 268; 56 |
| 40,000 | 294 | not run; 0.4 | 4.0 | 191 |
| 200,000 | 9,685 | not run; 24 | 121 | 1,867 |

So a replacement's placement costs 0.3, 1.5 and 2.5 ms at the last three sizes, with the failed searches. That still grows: each round of a service visits its instances, and the largest services grow with the region.
The run at 200,000 machines ended with 1,234 services unserved and without `settled_seconds`. Its cause was not traced.
