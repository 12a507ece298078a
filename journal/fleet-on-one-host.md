# Where the time goes with 2,000 real machines on one host

[The starting point](starting-point.md) has the figures of `b72c9077` on other hardware. These are real, on a virtual machine with 32 AMD EPYC cores that ran nothing else, with one disk for all machines and nodes:

```sh
lumen generate --output region --scale 0.05 --hard-cycles 0 --seed 78
benchmarks/fleet/run.py BUILD region work --divisor 12 --until serving --timeout 660 --machine-cpus 0-11 --ledger-cpus 12-15
```

The simulation takes 350.5 s, and the target is 1.05 times that. The limit is 311.7 s: the tight bound, for any schedule and free launches. The programs' CPU time alone needs 127 s of the 12 cores.

| run, in order | `serving_seconds` | ratio | suspensions | grants returned | fresh lookups | one instance's lookups, p99 | agents' CPU seconds |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `3e1574df` | 359.9 | 1.027 | 28 | 0.00% | 99.98% | 0.63 s | 1,037 |
| `b72c9077` | 62% ready at 660 s | over 1.88 | 7,966 | 52% | 37% | 27 s | 5,499 |
| `3e1574df` | 366.2 | 1.045 | 889 | 0.04% | 99.48% | 0.33 s | 1,088 |
| `b72c9077` | 34% ready at 480 s | over 1.37 | 855 | 54% | 22% | 38 s | 3,757 |
| `5e3de921` | 357.0 | 1.019 | 32 | 0.00% | 99.95% | 0.24 s | 1,013 |

No run had a violation or a duplicate start. The margin is thin: two such fleets at once, at `2b4e0d51`, took 1.049 and 1.056 times the simulation. Without back-pressure and the runtime's tuning, one took 1.058.

## The slower run

It ended once the region served, so the last instances of a tenth of the machines are missing.

| phase of a machine, s | 50% | 90% | last | simulated: 50%, 90%, last |
| --- | ---: | ---: | ---: | --- |
| Agent started | 150.2 | 185.7 | 255.8 | 150.1, 185.2, 255.8 |
| First launch | 150.9 | 194.9 | 256.1 | 151.1, 187.2, 257.8 |
| Last instance ready | 359.5 | over 372 | | 343.6, 356.4, 400.6 |

| request, s | p50 | p99 |
| --- | ---: | ---: |
| All lookups of one instance | 0.002 | 0.33 |
| From a gate's opening to the service's first launch, where no limit binds in the simulation | 0.15 | 71 |

The 71 s are probably services that meet a full budget in the real order of starts, and not in the simulated one. I did not trace them.

| machines' cores | user | kernel | disk wait | stolen | idle | idle because |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| 0 to 155 s | 5% | 6% | 2% | 0% | 87% | Machines were booting |
| 155 to 279 s | 28% | 34% | 1% | 2% | 34% | Waves saturate the cores, and dependencies separate them |
| 279 to 372 s | 17% | 19% | 0% | 0% | 64% | The site's budget was full |

Loopback carried at most 73 Mbit/s. The ledger's 4 cores were 58% idle, and waited for the shared disk for up to 22% while agents wrote their first identity files.

| mean seconds that an instance waited for | boot | dependencies | power or a limit | its start |
| --- | ---: | ---: | ---: | ---: |
| Real | 147.1 | 65.5 | 41.9 | 5.5 |
| Simulated | 147.1 | 57.5 | 36.8 | 5.5 |

**Why the last were last.** 174 of the last 214 machines waited for power or a limit, 26 for a long start, 7 for their boot and 7 for a dependency.
The critical chain lost 5.5 s at a `oneshot` whose machine had just booted, and 12 s in the queue of a large service. [Back-pressure](back-pressure.md#what-stands-in-the-way) has the trace of the first.

## What each change gains

500 machines on 3 cores, with `--scale 0.0125`; six such fleets ran at once, and the simulation takes 283.6 s. Each row adds its change to the row above, and is one run.

| change | commit | `serving_seconds` | suspensions | returned | fresh | agents' CPU seconds |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| The third release | `b72c9077` | 52% ready at 431 s | 2,169 | 42% | 60% | 726 |
| [No guard of the `execve`](last-check.md) | `ebd209c3` | 67% ready at 431 s | 1,971 | 37% | 65% | 728 |
| [A cheap idle agent](idle-agent.md) | `77e890a0` | 373.0 | 1,015 | 13% | 82% | 472 |
| [Children in the agent's memory, and reused state files](launch-cost.md) | `f9d659ed` | 327.9 | 493 | 2.3% | 91% | 327 |
| [Two sets, no postponement, kept grants](late-agents.md) | `7383aa13` | 331.7 | 278 | 0.3% | 95% | 329 |
| A cheaper wrapper, holder and monitor thread | `28912445` | 307.9 | 163 | 0.15% | 97% | 279 |
| [The runtime's tuning](back-pressure.md#the-go-runtime), in another such run | | 298.4 | 52 | 0% | 99% | 203 |
| [Back-pressure](back-pressure.md), beside it | | 299.5 | 23 | 0% | 98% | 203 |

Less work gained all of the time. The coordination gained fresh answers and fewer suspensions here; its case is [late agents](late-agents.md) beside idle CPUs.
