# The first grants after a reboot

**Problem.** In real drills of 1,000 machines at `--speed 20`, the first release was up to 2.9% slower than `baseline`, and its priority 0 was 6% slower. The simulation showed no such loss, so the order was not the cause.

**Cause.** A rebooted machine gets no grant until all others have been heard since it registered. In `baseline` an agent answered every new ledger index at once. The release saved those messages: an idle agent learned
the index from one heartbeat's reply, and reported it with the next heartbeat. [The histories](start-order.md#priority-0-in-a-real-drill) show 1 to 2 s from each registration to the first start, which `--speed` multiplies.

| option | result |
| --- | --- |
| Answer every index, as `baseline` does | Each entry costs a message from every machine. Not built again. |
| Ten times the heartbeats | It removed a third of the delay in a drill of 100 machines, and costs ten times the idle load. |
| **Ask all machines for a heartbeat after a reboot** | Chosen, in commit 1909c79. It costs nothing while no machine boots. |

Polls are limited to 10,000 machines a second. From 5,000 machines on, a poll would be no quicker than the heartbeats, so such a region still pays 1 to 2 s of a recovery of over 30 minutes.

**Result.** Real, one run each of `benchmarks/region/compare-versions.sh` with seed 1101, on an 8-core virtual machine. The last column also has [the rollouts' commit](rollouts.md), so the poll was not measured alone.
[performance.md](../docs/performance.md#real-drills-of-1000-machines) has alternating runs on another seed.

| | `baseline` | c7effc4 | with the poll |
| --- | ---: | ---: | ---: |
| `priority0_seconds` | 718 | 741 | 704 |
| `serving_seconds` | 2,051 | 1,647 | 1,619 |

That one run was too favourable. Three alternating runs with seed 1401, at about commit c2ecf8d:

| | `baseline` | c7effc4 | with the poll |
| --- | --- | --- | --- |
| `priority0_seconds` | 940, 863, 837 | 872, 860, 860 | 851, 873, 844 |
| `serving_seconds` | 2,223, 2,088, 2,041 | 1,787, 1,778, 1,774 | 1,774, 1,799, 1,769 |

**What remains.** With seed 1501, priority 0 is still 2.5% behind `baseline`, although both simulate to 839 s. One trace of each shows where. These are real seconds from a machine's boot to its first start:

| | `baseline` | with the poll |
| --- | ---: | ---: |
| A machine that boots late and alone, median | 0.31 | 0.28 |
| While most machines boot, median | 0.38 | 1.45 |
| The same, 90th percentile | 0.92 | 2.19 |

The chain to priority 0 loses nothing after its first service. So the poll works for one machine, but not while 1,000 agent processes start within about 10 s on 8 cores.
A grant waits for the slowest of all machines to answer, which `baseline` did too. Why that is now slower in the burst was not isolated.

At commit a47a317, three alternating runs with seed 1501 gave priority 0 in 847 to 861 s for `baseline`, 883 to 898 s for c7effc4, and 867 to 881 s with the poll.

## The burst

**The guess that the watermark is slow was wrong.** A log of the leader's sweeps showed that the machines answer a poll within about 0.3 s. But all 8 cores of the host are busy during the burst, with the start of the agent processes.
In a system-wide profile, package initializers took 17% of the busy time. Releasing memory after the plan's decoding took 6%, before the page faults that follow it. Each poll woke every agent.

Real seconds from a machine's boot to its first start, for the 565 machines that boot in the middle of the burst. One run each with seed 1501 on an 8-core virtual machine, whose speed changed between the two series.

| first series | median | second series | median | `priority0_seconds` |
| --- | ---: | --- | ---: | ---: |
| `baseline` | 1.21 | `baseline` | 0.62 | 870 |
| Before | 1.55 | A + memory is released 10 s later | 0.62 | 864 |
| A: a start without a dependency beyond its machine skips the watermark | 1.53 | The same with a poll every 0.5 s, not 0.1 s | 0.38 | 857 |
| A with a poll every 0.4 s | 1.03 | The same without polls | 0.37 | 888 |

The later release was kept, and polls are now 0.25 s apart at 1,000 machines, a value between those measured.
A is in commit e44fb81, and was removed. It gained 0.09 s on an idle host, and let single starts overtake the groups on their machine, which made one small region 50% slower.
