# The confirmed machines as a set of their own

**Problem.** A view held one bit for each ready instance, so a suspension changed about 52 bits in as many services. Mass suspensions turned deltas into whole bitmaps, which
[made more agents late](full-size-drill.md#removing-the-feedback). That was the reason for postponing them, and [the postponement stopped recoveries](late-agents.md).

**Invariant.** At a view's index, its records and its machines each equal the ledger's. An instance is ready if it is in both.

## Where to intersect

An agent's plan has no table from a machine to its instances, only the reverse.

| option | verdict |
| --- | --- |
| With each delta, for all followed services | Not built. It needs that table for all of them, in each of 40,000 views of a drill, and costs time for services that nobody asks for. |
| The node also sends each service's count | Not built. That serves gates but not answers, and a suspension would again change 52 rows. |
| On demand, by a scan of the service's records after each suspension | The first version. A delta was cheap, but the next query of every followed service took 2.2 ms, against 5 µs before. **The guess of 1.5 ns a record was wrong by a factor of 10.** |
| On demand, with a search for the suspended machines | Chosen. A service that is asked for after a suspension gets an index by machine, of 4 bytes an instance. From one suspension for 32 ready instances on, the view scans. |

A confirmation needs no search: only records that are not ready can be affected, and the view examines those anyway.

A long poll must end if a machine of its service has changed, even back and forth, and not for any other machine. The view therefore keeps a short log of the machines' changes.
If that log does not reach back to the service's last query, the poll ends once without a change.

## Cost

Real, `go test ./internal/server -run xxx -bench SuspensionDelta -cpu 1`, one run each on a heavily loaded 32-core AMD EPYC virtual machine, so the times are rough.
The region is serving and has the full size, and the agent follows 139,332 instances. Each figure is the mean of a suspension and the confirmation that follows, `b72c9077` → now.

| machines | bytes to a relay | bytes to an agent | a node's mirror, µs | a relay applies, µs | an agent applies, µs | then a query of each followed service, µs |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 1 | 269 → 32 | 36 → 20 | 8 → 0.4 | 15 → 5 | 3 → 3 | 5 → 150 |
| 100 | 5,405 → 316 | 1,055 → 302 | 10,500 → 17 | 4,200 → 57 | 71 → 8 | 30 → 870 |
| 2,000 | 29,837 → 986 | 18,616 → 5,022 | 356,000 → 125 | 18,900 → 100 | 340 → 9 | 99 → 3,600 |
| 40,000 | 17,104 → 36 | 11,130 → 2,518 | 2,900,000 → 340 | 6,100 → 45 | 240 → 8 | 33 → 7,500 |

The last column is the price: an agent whose clients watch every followed service pays more than before, once for each delta with a suspension.
`BenchmarkLookup` in `discovery` is unchanged within its noise for large services, and about 25 ns slower for a small one, which is the view's mutex (the best of 8, in three alternating runs).

## Two builds

An old subscriber would take records for ready instances, and list suspended ones. It never asks for the machines, and its upstream then intersects for it.

| option | verdict |
| --- | --- |
| A switch in the ledger once all agents are upgraded | Not built. A machine that returns later with the old build could never answer. |
| A second, intersected mirror on the nodes; a relay with an old agent subscribes to that | Not built. A whole group would change its form whenever one old agent comes or goes. |
| The source intersects as an agent does, and logs the affected records as changes | Chosen. The same step raises the change index for long polls, so the old form costs a mask on the values of a delta. |

A new view that gets a delta of the old form replaces its records by its ready instances, and continues as an old view. Its next new upstream sends everything once.
The protocol simulation runs half of the agents and relays in the old form in every fifth seed.
The script `record/93` upgrades a real cluster of `b72c9077`, and suspends a machine at each step.
