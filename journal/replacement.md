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

A replacement's ID is its original's ID below a number from 1 to 63, in the six bits that the limit of 20M instances leaves free. Service, port and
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

A replacement that is not ready keeps its whole `start_watts` outside the reservation sequence, so it fits whenever its gate opens. It is placed where the
budget holds that beside every instance, or else beside the unfinished instances of its own and higher priorities. The second test visits every instance,
so it runs only when the first fails, and at most once a second.
