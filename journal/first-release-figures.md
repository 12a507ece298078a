# Figures of the first release

These measurements were made on [development builds before the first release](measured-builds.md), and have not been repeated since.
The manual keeps [their main results](../docs/performance.md#measured-only-for-the-first-release). The first four are from [full-size drills](../docs/performance.md#the-full-size-drill) on one 32-core host.
Violations were not counted in the runs with viewers; no other run had one.

## Viewers

A viewer is a client with an open dashboard and a running `lumen status --watch`. Three recoveries had 20 viewers, and three had none.
They used seed 401, which gave the shortest simulated recovery of four seeds.

| latency over the whole recovery, with viewers | calls per run | target | median, ms | maximum, ms |
| --- | ---: | --- | --- | --- |
| `lumen status` | 40 | 1 s | 55 to 56 | 394 to 478 |
| `lumen explain region` | 40 | 1 s | 77 to 84 | 463 to 563 |
| `lumen explain` of a power domain | 39 | 1 s | 300 to 330 | 602 to 662 |
| The requests of one dashboard page load, without a browser | 260 | 2 s | 22 to 26 | 652 to 840 |

Viewers should slow a recovery by less than 1%. **The evidence for that is indirect,** because only the wall time of the whole command is known, which includes setting up the region.
Two pairs of runs took 484 and 486 s with viewers, and 484 and 488 s without. The third pair, 497 and 541 s, is not comparable, because the host was much more contended in its second run.

## The flat region

The flat region has no dependencies, limits or start times, and all of its agents start at once, so it measures the control plane alone.
Throughput is counted from the first grant to the last acknowledgement. Three runs with seed 601 suspended no machine and kept their first leader.

| | instances/s | acknowledgement p99, s | slowest registration, s | leader's peak memory, MiB | lookups without a response in 500 ms |
| --- | ---: | ---: | ---: | ---: | ---: |
| Target | 100,000 | | 20 | 1,024 | |
| Run 1 | 160,500 | 3.2 | 9.2 | 677 | 36 of 1,047 |
| Run 2 | 173,000 | 3.2 | 8.3 | 669 | 27 of 1,174 |
| Run 3 | 157,900 | 3.0 | 8.6 | 648 | 33 of 1,067 |

**These figures need all 32 cores.** While the hypervisor gives part of their time to other guests, the drill [misses the targets and suspends healthy machines](write-path.md#the-flat-region-under-steal).

## Launch latency

Launch latency is the time from a dependency becoming ready to the launch of a dependent instance. It is measured over the first 1,100 s of the profile `deep-graph`, in which no budget or limit delays a start, with `--speed 5 --empty-ledger`.

| latency, ms | CPU time withheld by the hypervisor | median | p99 | p99.9 | p99 of each service's first launch |
| --- | --- | ---: | ---: | ---: | ---: |
| A run on a contended host | Up to 9% | 62 | 445 | 1,177 | 123 |
| The best of four runs | None | 47 | 207 | 293 | 54 |

**The target of 100 ms at p99 is missed.** One dependency releases 40,829 instances at once, and all their agents share the cores of one host.
[The journal](launch-latency.md) has the time of each hop and the lowest latency that this design allows.

## Faults

One drill of `mixed` at `--speed 5` started from the disks of a running region. An active relay was killed at 720 s and the leader at 840 s. The run ended at about 1,100 s with a plan change.

| | target | result |
| --- | --- | --- |
| Grants resume after the leader is killed | Within 2 s | 1.01 s |
| Healthy machines suspended | None | None |
| Lookups that fail because of the two kills | None | None |
| Other failures among all 23,382 lookups | | 1,144 reached their timeout of 100 ms as designed, because every instance of their service was on a machine that had not been confirmed since the power cut. **14 had no response within 500 ms:** 13 while most machines booted, and 1 during the plan change. |
| Registration, with machines booting in random order | Within 20 s, and no election | The slowest took 12.2 s. Only a fault caused an election. |
| A ledger node's peak memory | Under 1 GiB | 699 to 928 MiB |
| From starting the nodes with full state until there is a leader | Within 5 s | 2.7 s |

## Smaller drills

**Against the tag `baseline`.** That version needs a process for each agent, so the comparison uses 3,000 machines: `generate-flat.sh flat --scale 0.075`, with one agent per process.
In three runs, `complete_seconds` is 16.6 to 17.9 against the baseline's 17.3 to 19.4, and the CPU time is 301 to 326 s against 461 to 529 s.
Starting the processes takes most of that time, so this says little about the control plane.

**The two switches for streams.** `benchmarks/region/compare.sh flat . --empty-ledger --agents-per-process 250` starts a flat region of 4,000 machines and 210,000 instances (`--scale 0.1`).
Each column covers three runs. The measured build carried its streams over gRPC, which Lumen no longer uses.

| | default | `--direct-streams` | `--follow-all-services` |
| --- | ---: | ---: | ---: |
| Instances/s, first grant to last acknowledgement | 55,800 to 61,600 | 23,900 to 24,300 | 57,600 to 65,200 |
| Acknowledgement, p99 | 738 to 782 ms | 110 to 120 ms | 557 to 799 ms |
| Slowest registration | 1.9 to 2.3 s | 7.5 to 7.6 s | 1.9 to 2.2 s |
| Busiest node's CPU time | 3.5 to 4.3 s | 26 to 28 s | 3.9 to 4.2 s |
| Largest node's peak memory | 147 to 162 MiB | 388 to 406 MiB | 144 to 152 MiB |

In a long recovery (`mixed` at `--scale 0.1 --speed 25`, two runs of each, side by side), `--follow-all-services` transfers 2.5 to 2.6 GB instead of 0.8 GB.
Its agents take 3.3 GiB instead of 2.3 GiB, and the drill takes 549 to 551 s of CPU time instead of 509 to 520 s. `serving_seconds` does not differ beyond noise.

**1,000 agent processes.** Each agent ran 20 to 28 fake processes through 12 faults, which included a region-wide power cut.
In one run, all 21,513 instances were ready after 114 s, and no healthy machine was suspended. Grants resumed within 0.85 s of each of 3 leader faults.
2,093 of 101,489 lookups failed; one of the faults was the loss of the ledger's majority.

```sh
benchmarks/region/generate-thousand.sh k
lumen drill k/region.yaml --scenario k/scenario.yaml --speed 50 --empty-ledger --single-threaded-fakes --json
```

**Three hosts.** With a real network partition of each host in turn, all 360 instances became ready in [one run](multi-host-drill.md).

**Loss of unsynced writes.** Dropping them on all 5 ledger nodes at once, under load, lost no acknowledged entry in [one run](power-loss.md).

## Overload

These runs repeat the storm with too few resources, on 8-core hosts. No run lost a record, and none gave a wrong answer to a lookup.
[The journal](overload.md) has the gain of each protection. Measured for the first release.

| condition | runs | suspensions | acknowledgement, p99 | remarks |
| --- | ---: | --- | --- | --- |
| All five ledger nodes share one host. | 1 | 0 | 297 ms | No answer was stale. |
| They share one host, and are all paused for 5 s. | 1 | 0 | 5.4 s | 0.9% of answers count as stale, because they lack a report that the pause delayed. None was older than 4.5 s. |
| They [share 2 cores, and are paused](../docs/bench.md#overload). Agents are embedded, and make no lookups. | 2 | 0 | 5.4 and 5.5 s | |

## The dashboard in a browser

This benchmark loads the dashboard in Chromium during a real drill with 20 viewers. The region has 320 leaf domains, 18,000 services, 4,000 machines and 210,000 inline instances, at `--speed 20`.

```sh
benchmarks/operator/dashboard.sh DIRECTORY/operator.yaml results   # the 20 viewers
LUMEN_CONFIG=$PWD/DIRECTORY/operator.yaml go test ./internal/server/dashboard -run '^$' -bench PageLoad -benchtime 10x
```

In three runs on a 32-core host, every section was painted after a median of 291 to 400 ms, and at most 747 ms. The requests alone took a median of 29 to 33 ms, and at most 413 ms.
A page load transfers about 390 KiB, and each status update 177 KiB. Measured for the first release.

Without `LUMEN_CONFIG`, the benchmark draws a simulated full-size region. With `LUMEN_SCREENSHOTS=DIRECTORY`, it and the browser tests save screenshots.

## Every command and route

This benchmark times the commands and API routes on the profile `mixed`. A route that changes something is timed through its command. `drill`, `bench` and `ui` are not timed.

```sh
for part in offline simulate nodes drill; do benchmarks/commands/time_commands.py ./lumen $part --scale 1 --seed 402; done
```

Figures are real seconds, followed by the peak memory in MiB where that is 100 or more. Each is one run, or the median of up to three for a quick operation. A row with several operations gives the slowest.
[results.csv](../benchmarks/commands/results.csv) has every operation, with its CPU time and the memory of nodes and agents. Measured for the first release.

| column | setup |
| --- | --- |
| small, full, 5 times | `--scale` 0.005, 1 and 5. Real ledger nodes hold the whole plan, but **only 16 agents run.** The runs used several 8-core hosts, whose speeds differ by up to 2 times. |
| full drill | All 40,000 agents run on one 32-core host, which also runs the commands. Reads and `apply` ran at the peak of the recovery, and the others when 95% of the instances were ready. |
| roofline | The computed hardware limit on one core: text at 500 MB/s, a scan of 24 bytes per instance at 10 GB/s, 100 ns for each of an instance's 3 events, 1.4 ms for a TLS handshake and 20 µs for a new file. Handshakes with many agents are divided among the host's cores. |

| | target at full size | roofline at full size | small | full | full drill | 5 times |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| `version`, `--help`, `completion`, `gate` | none stated | 0.001 | 0.03 | 0.03 |  | 0.02 |
| `generate` | none stated | 0.23 | 0.02 | 1.9 (176) |  | 13 (743) |
| `import kubernetes`, `backstage` | none stated | 0.68 | 0.08 | 10 (586) |  | 66 (2,513) |
| `import systemd` | none stated | 0.01 | 0.03 | 2.0 (153) |  | 13 (585) |
| `import compose` | none stated | 0.006 | 0.11 | **refused** |  | **refused** |
| `simulate` | 60 s, 4 GiB | 0.63 | 0.14 | 23 (1,085) |  | 315 (5,339) |
| `report` of a history | none stated | 0.63 | 0.12 | 9.7 (795) |  | not run |
| `report` of a cluster | none stated | 0.63 | 0.10 | 4.6 (1,407) | 21 (1,945) | 41 (6,924) |
| `report` of directories | none stated | 0.63 | 0.12 | 5.5 (1,696) |  | 57 (10,366) |
| `init` | none stated | 6.5 | 0.14 | 6.4 (459) |  | 52 (2,077) |
| `merge` of a nearly empty record | none stated | 0.12 | 0.15 | 3.2 (674) |  | 33 (3,164) |
| `recover` | none stated | 0.21 | 0.74 | 3.6 (781) |  | 46 (3,780) |
| `server`, until a status | none stated | 0.21 | 0.69 | 2.4 (428) |  | 20 (2,583) |
| `agent`, until an answer | none stated | 0.006 | 0.07 | 1.1 |  | 2.4 (164) |
| `doctor` | none stated | 0.01 | 0.10 | 0.18 | 6.3 | 5.4 |
| `events`, `plans`, `logs`, `member list`, `certificate list` | none stated | 0.003 | 0.04 | 0.03 | 0.08 | 0.06 |
| `apply --dry-run` | none stated | 0.12 | 0.05 | 2.7 (434) | 5.0 (438) | 29 (2,070) |
| `apply` that moves 1% | pause under 1 s | 3.8 | 2.1 | 12 (456) | 24 (474) | 55 (2,072) |
| `rollback` | none stated | 0.006 | 1.0 | 11 | 17 | 21 |
| `move` | none stated | 0.001 | 0.99 | 3.9 | 18 | 18 |
| `provision` | none stated | 0.001 | 0.08 | 0.73 (130) | 5.9 (129) | 5.8 (532) |
| `pause`, `resume`, `waive`, `fence`, `arm`, `budget set`; `stop` and `start` of a service | none stated | 0.001 | 0.08 | 0.09 | 0.13 | 0.44 |
| `retry region` | none stated | 0.001 | 0.04 | 0.20 | 0.60 | 3.3 |
| `stop region`, `start region`, `handover` | none stated | 0.006 | 0.07 | 0.59 |  | 7.1 |
| `certificate issue` | none stated | 0.001 | 0.06 | 0.03 | 0.15 | 0.04 |
| `certificate revoke`, `rotate`, `rotate-ca`; `member add`, `remove` | none stated | 0.008 | 1.2 | 1.2 |  | 7.2 (145) |
| 24 other GET routes of nodes and agents | none stated | 0.004 | 0.02 | 0.02 | 0.06 | 0.13 |

- Starting the program takes 0.02 s of every command.
- `status`, `explain`, `/metrics`, `check` and `verify` are in [the manual](../docs/performance.md#commands-at-5-times-the-size).
- The time of `simulate` grows faster than its input. On the same host, 5 times the size takes 7 times as long.
- `import compose` refuses a project of 18,000 services, because of its limit on memory and CPU time.
- In the drill, `provision` waited for an election. The roofline of `doctor` is 1.8 s there, because one host makes all 40,000 handshakes.
- A ledger node peaked at 817 MiB at full size, 896 MiB in the drill, and 4.6 GiB at 5 times the size. At that size an agent takes about 145 MiB, and up to 306 MiB in a plan change.

[The journal](command-timing.md) has the CPU profiles and each optimization.
