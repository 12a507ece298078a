# Measuring writes and the storm

**Problem.** The full storm has 168M lookups in 60 s, and every answer must be checked. The drill sends each event to one checker, which
would dominate the load.

**Choice.** The time at which each instance reports is a function of the seed. Every worker process computes the whole schedule, and so
knows bounds on the right answer without communication. Staleness then counts from the scheduled report, which is stricter than counting
from the commit. The price is a launcher separate from the drill's, and no check of the other promises.

Retries are copies made in `link.Client`, below the queue that keeps only the newest request. Copies made above it would be merged, and most would never
reach a socket. Load generators that speak the protocol directly would give a higher write rate, but omit the agents' cost; they were not built.

**A failure: starting everything at once.** The first version started the ledger nodes, relays and agents together, on 32 cores with a limit
of 20,000 descriptors per process:

| machines | result |
| --- | --- |
| 10,000 | Not all granted within 30 s. |
| 10,000 | Granted, but a storm of 10 s had not finished 35 s after the command began. |
| 40,000 | Not all granted within 125 s: 310,699 "upstream unreachable" warnings, 128 rounds of suspensions, and at 50 s no idle CPU, 68% of it in the kernel. |

The last warnings were timeouts of dials to ledger nodes. The likely cause, not confirmed by a profile: agents whose relay is slow dial all five nodes,
and on a shared host that work slows the relays further. The setup now starts the relays first and then 3,000 agents at a time, so `lumen bench`
says nothing about all agents connecting at once.

**The staged start was not enough.** These runs had short timeouts, on a virtual machine that other tenants delayed. The causes are not known.

| machines | load | result |
| --- | --- | --- |
| 4,000 | 200,000 records/s | Finished: 115,768/s, p99 1,623 ms. |
| 4,000 | 25,000, 50,000 and 100,000 records/s | Granted; not finished 15 s after the command began. |
| 4,000 | A storm of 12 s, with 10 copies and with 1 | Granted; not finished after 30 s, at a mean of 18 busy cores. |
| 2,000 with 1M instances | Two write runs | Not all granted within 15 s. |
| 40,000 | The full storm | Not all granted within about 2 minutes: 29,631 "upstream unreachable" warnings, 255 rounds of suspensions. |

**A question for more machines.** A quarter of the storm takes 17 of 32 cores. Does the control plane carry the whole storm if the agents have enough CPU time?
