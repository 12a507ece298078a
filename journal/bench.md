# Measuring writes and the storm

**Problem.** The full storm has 168M lookups in 60 s, and every answer must be checked. The drill sends each event to one checker, which
would dominate the load.

**Choice.** The time at which each instance reports is a function of the seed. Every worker process computes the whole schedule, and so
knows bounds on the right answer without communication. Staleness then counts from the scheduled report, which is stricter than counting
from the commit. The price is that the other promises are not checked.

Retries are copies made in `link.Client`, below the queue that keeps only the newest request. Copies made above it would be merged, and most would never
reach a socket.

## A count that looked like lost records

One overloaded run ended with 1,845 records acknowledged and 1,415 "in the ledger". That figure was the status's ready count, which omits suspended machines.
Pausing the agents after their last acknowledgement reproduces it: 1,000 acknowledged, 74 counted, 18 of 20 machines suspended. The original run's log was not examined.
The count now waits until every machine is confirmed and the status has reached the last acknowledged index, and suspensions are reported.

## Why storms of 4,000 machines never finished

Given time, one ended after 69 s with 9.1M of 16.8M lookups failed. The region declared no dependencies, so nearly every name was new to its agent,
and a lookup of a new name spun against the agent until the relay replied. The first guess was that the round trips themselves overloaded the host, because
declaring the dependencies ended the overload. But without the spin, `--undeclared-lookups` passes too. The write runs that seemed to hang had been cut off: one took 18 s against a timeout of 15.

## The full storm

10,000 machines at a quarter of the rate take 17 of 32 cores, and pass. With 20,000 and 40,000 the host saturated, agents searched for other relays, and their
handshakes kept it saturated. **The question for more machines:** does the control plane carry the whole storm if the agents have enough CPU time?
These runs had hosts of 8 cores. One ran all five nodes, and spent about another core on its network tunnel.

| hosts of machines | result |
| --- | --- |
| 14, started at once | The nodes' host saturated before all instances were granted, and stayed so. |
| The same, with requests that back off | Entries took up to 6 s, and the leader suspended every machine. |
| 14, one at a time | No suspension, but the setup passed its timeout of 3 minutes, which is now 10. |
| 18, two at a time | All were granted. At about the start of the load the nodes' host saturated, and within 25 s the leader had made 40,000 suspensions. Three minutes later it still committed only one entry in 3 s. |

The leader did not recover from that overload. [Its causes](overload.md) were not the first guess, the rebuilding of assignments.

**The next questions for many hosts**, which 32 cores cannot answer because the agents alone need about 60: does the storm pass with each ledger node on a host of its own,
does the leader now recover in the layout above, and what limits the ledger at 5 times the region once the relays have enough CPU time?
It passes in both layouts, and at 5 times the limit is the leader's network: one run had 24,756 suspensions and 22 new terms, at 350 to 690 MB/s. [That needed another design](ready-set-distribution.md).
