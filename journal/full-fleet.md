# The full region on a real fleet

**The questions that one host cannot answer.** One host holds 2,000 real machines. It cannot show how 40,000 real agents recover from the disks of a power cut, with the full plan, deltas of 2.1M records and 320 relay groups on a real network.
Nor can it show the launch rate that the ledger and the feed sustain when 640 cores launch at once, or a failover at that rate.

**Method** (real). [`benchmarks/fleet`](../benchmarks/fleet/README.md) with `lumen generate --hard-cycles 0 --seed 307` and `--divisor 6`. 39,800 agents and 2,089,674 service processes ran on 80 virtual hosts of 8 AMD EPYC cores and 32 GiB,
and each of 5 ledger nodes had another. 200 machines never booted. A software tunnel joined the hosts, and the same work took up to twice the CPU time on one host as on another.
The disks were those of a power cut at 85% of a run with instant services, without their unsynced writes. An operator called `lumen status` each second. Each figure is of one run.
[`b72c9077`](starting-point.md) ran another region of this shape, without warmups, at 1.47 times its simulation.

## First on one host: records that mislead

1,600 machines on 26 cores, from such disks, took 1.077 times their simulation, with 84% of the CPU time idle. One quota on the critical chain had waited 89 s for power, and 7 s in the simulation.
The run before the cut had recorded its instant starts as the services' durations, so the ranking saw no critical path. A real region does that too, if its first cold start has empty databases.

| simulated, the same region | `serving_seconds` |
| --- | ---: |
| No records | 398.3 |
| Every record is 20 ms | 433.3 |
| The same, and the records are ignored once they have predicted this recovery's samples worse than the estimates | 398.3 |

Keeping the first run out of the ledger would have hidden the defect. With the rule, 500 machines on 8 cores took 0.995 times their simulation (real, seed 212).

## Where the time goes

At commit `81accb8f`. The region served after **468.4 s**, and its simulation takes 461.9 s. The limit is 439.6 s: the tight bound, for any schedule and free launches. The programs' CPU time alone needs 85 s of the 640 cores.

| | target | measured |
| --- | --- | --- |
| Ratio to the simulation | 1.05 | 1.014 |
| Violations; duplicate starts | 0 | 0; 0 |
| Healthy machines suspended | 0 | **414** |
| Grants returned | 1% | 0.01% |
| Fresh lookups | 99.9% | 99.95% of 510,640 |
| One instance's lookups: median, p99 | 250 ms | 1 ms, 38 ms |
| From a gate's opening to the first launch, where no limit binds in either run: median, p99 | 500 ms | 67 ms, **1,045 ms** |
| The same, where none binds in the simulation | | 64 ms, 6.9 s |

| phase of a machine, s | 50% | 90% | last | simulated: 50%, 90%, last |
| --- | ---: | ---: | ---: | --- |
| Agent started | 150.1 | 193.3 | 336.1 | 149.6, 190.4, 335.0 |
| First launch | 154.7 | 201.5 | 338.8 | 151.0, 192.1, 336.9 |
| Last instance ready | 462.1 | over 482 | | 458.1, 484.4, 666.9 |

The run ended at 482 s, with 99.4% of the instances ready.

| the machines' cores | user | kernel | disk wait | stolen | idle | busiest host | idle because |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| 0 to 161 s | 8% | 6% | 0.3% | 3% | 83% | 88% | Machines were booting |
| 161 to 201 s | 26% | 18% | 0.5% | 4% | 52% | 91% | The same; the boots saturate the slower hosts |
| 201 to 482 s | 8% | 13% | 0.3% | 7% | 71% | 90% | The site's budget was full |

A host sent at most 7 Mbit/s, and a ledger node 317. The nodes' cores were 71% idle. The leader used 1.6 cores, and its event loop a fifth of that.

| mean seconds that an instance waited for | boot | dependencies | power or a limit | its start |
| --- | ---: | ---: | ---: | ---: |
| Real | 145.6 | 128.3 | 46.6 | 11.7 |
| Simulated | 145.6 | 123.5 | 46.7 | 11.7 |

**Why the last were last.** 11,041 of the last 11,962 machines waited for power, mostly for instances that serving does not need. The critical chain has 8 services. Its first lost 5 s among the boots, and the other seven 2 s together.

## The two misses of that run

| suspensions | when | the host's cores |
| ---: | --- | --- |
| 230 on one host | 275 to 297 s | 60 to 100% were stolen by the hypervisor, which left about one core for 500 machines |
| 125 on one host | 187 to 206 s | Saturated by boots, and up to 55% stolen |
| 59 on four hosts | Mostly 191 to 207 s | Saturated by boots |

The p99 of the gates is one event. A deciding instance became ready at 202 s, when the boots ended, and about 100 services opened a second late. Its report had probably waited for a core.

Both therefore come from the CPU time of an agent's start, or from outside. Profiles of two hosts showed:

| cause | share of the agents' CPU time | change | gain by itself |
| --- | --- | --- | --- |
| Collections at 10% growth while the plan is decoded, 30 in all | 21% during the boots | 100% for the first 10 s | A start takes 0.26 s instead of 0.43 s, and its peak 54 MiB instead of 50 (medians of 5). |
| Each second, a scan of all 18,000 services for a gated one | 12% afterwards | The plan stores the answer. | That share; not measured again. |
| Decoding the placement of 2.1M instances | About 40% during the boots | None yet: an agent must hold less of the plan. | |

`lumen status` also printed the site's budget as `1.2×10⁰⁷ W`, which no smaller region had shown.

## After those changes

At commit `3cdef455`, on new hosts and with `--seed 308`. It also has the first versions of [windows](windows.md) and observed edges, which preempted nothing. Before it, 500 machines on 8 cores took 0.993 times their simulation.

| | first run | this run |
| --- | ---: | ---: |
| `serving_seconds`; its simulation; the tight bound | 468.4; 461.9; 439.6 | 483.5; 473.2; 461.8 |
| Ratio to the simulation | 1.014 | 1.022 |
| Violations; duplicate starts; grants returned | 0; 0; 0.01% | 0; 0; 9 of 2,091,548 |
| Healthy machines suspended | **414** | **249** |
| Fresh lookups; one instance's lookups, p99 | 99.95%; 38 ms | 99.95%; 39 ms |
| From a gate to the first launch, p99: without a limit in either run; in the simulation | **1,045 ms**; 6.9 s | 342 ms; 6.1 s |
| The agents' CPU seconds | 45,642 | 37,066 |
| Agent started: 50%, 90%, last | 150, 193, 336 | 155, 195, 335 |
| First launch | 155, 202, 339 | 160, 200, 338 |
| Last instance ready: 50% | 462 | 474 |
| The machines' cores: user, kernel, disk wait, stolen, idle | 10%, 11%, 0.4%, 5%, 74% | 7%, 11%, 0.4%, 5%, 76% |
| Of the last machines, those that waited for power | 92% | 88% |

The critical chain has 10 services. The first two lost 12 s among the boots, and the others nothing. The regions and hosts differ, so the gain in CPU time is not that of the changes alone.

**What stands in the way.** 248 of the suspensions were on two hosts, from 186 to 210 s. The hypervisor took about half of their cores, and the boots filled the rest, although they launched under 20 instances a second.
No pacing of launches can prevent that. An agent that decodes only its part of the plan might; so would a longer `--machine-timeout`, at the price of the 9 s within which a dead machine leaves the answers.
Among the boots, a machine's first launch also follows its agent's start by about 5 s instead of 1.3 s. The watermark probably waits for those hosts' late machines; I did not trace it.

## Instant services

The hosts and build of the first run, from an empty ledger, with all machines registered before the operator's resume. The leader was frozen at half of the grants, 14.9 s after that; like a power cut, this closes no connection.

| | target | measured |
| --- | --- | --- |
| Launches a second, from 10% to 90% | 20,000 | 49,976; at the peak 75,388 |
| From the leader's freeze to the next commit; to the next grant | 2 s | 1.04 s; 1.57 s |
| Violations; duplicate starts; grants returned | | 0; 0; 0.08% |

The region served after 58.7 s. A machine's last instance was ready after 39.4 s in the median, and 49.4 s at 90%. The limit is the hosts' CPU time: until then their cores were 28% in user mode, 30% in the kernel, 8% stolen, 1% waiting for disks and 33% idle.
The fast hosts finished, and the slowest stayed over 92% busy to the end. Those had most of the 2,774 suspensions, and only 95.7% of all lookups were fresh. One instance's lookups took 6 ms in the median, and 437 ms at p99.
