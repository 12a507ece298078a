# A drill across hosts

**The question that one host cannot answer.** A drill's partition holds data in user space, so the kernel still completes every dial and acknowledges
every segment. Since [the full-size drill](full-size-drill.md), agents rely on the kernel to tell a dead peer from a slow one. When packets really
vanish, between the leader's host with the active relay and the others: do the others resume, does the isolated agent stop answering, and does it return
after the partition heals? Three hosts are the fewest with a majority on one side.

## Merging the records

The checker needs causal order: a report that is placed after the entry that applied it looks like a broken promise, and those two can be under 1 ms apart.
Only the last option was built. The others were rejected by reasoning.

| option | defect |
| --- | --- |
| Sort by wall clock | Lumen must work with clocks at 1970, and NTP's error exceeds a round trip. |
| Estimate one offset for each host | A drift of 50 ppm is 15 ms in 5 minutes. |
| Send every event to one collector | The partition under test cuts that link too. |
| A logical clock in each message | It changes the production protocol for the sake of a test. |
| Order by the causes that the records name | Nodes must also record which reports each entry applied. |

Times matter too, for staleness. Each clock starts as early as possible and is moved forward whenever an event would precede its cause, so it ends within about one
message delay of the others. A second pass starts from those offsets, or a host that joined late would have its first events dated at 0. A test gives five processes clocks that
are days apart and drift by up to 500 ppm.

## The run

Three virtual machines, each with a ledger node and an agent, ran the manifest of `generate-hosts.py`. Each host in turn lost every packet for 10 to 12 s: first that of the
active relay, and last that of the leader, which was another one.

- All 360 instances were ready after 114 s. `verify` found 0 violations in 6,987 events and 3,165 answers. 68 lookups got no answer.
- The kernel ended connections about 3.5 s into a partition. Only the isolated machine was suspended, and it returned each time.
- The next leader took office 1.1 s after its predecessor was cut off.

A first merge showed 3 budget violations in its last half second. Its records had been copied at different moments of the running recovery, so one host's starts had no counterpart in the
others' ends of starts. The complete records of the same run have none, and `merge` now refuses a record that ends before a report which the ledger has applied.
A reboot of a recording host has not been tried.
