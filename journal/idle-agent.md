# What an idle agent costs

**Problem.** With every instance ready, 500 agents took 3 cores. The earlier figure of 0.10 to 0.15% of a core was for agents without probes.

Nearly all of the cost was waking up, not working. On a virtual machine one wake-up of a Go process costs 100 µs or more: the poller's thread, a second one that looks for work, and the runtime's monitor, which then polls every 20 µs while anything runs.

## Each change

Real: `GOMAXPROCS=2 benchmarks/idle/run.py BUILD... --probes notify --machines 19`, all builds at once for 120 s, on a loaded virtual host with 32 cores. The figure is the median for an agent and its state holder. Each row adds one change.

| change | % of a core | time slices a second |
| --- | ---: | ---: |
| `b72c9077` | 0.524 | 135 |
| Probes and other periodic checks wait for shared ticks | 0.338 | 72 |
| Only the state is parsed from `/proc/PID/stat`, which saves collections | 0.266 | 64 |
| A repeated success wakes no second goroutine | 0.259 | 68 |
| The gate's marker is read once a second, not in each pass of the loop | 0.244 | 59 |
| The loop's deadline is a `timerfd`, which wakes no monitor thread and can be postponed | 0.215 | 45 |
| The address is checked after a netlink event, not each second; no gain for a loopback address | 0.192 | 43 |
| The holder's heartbeat comes every 3 s | 0.163 | 34 |
| [Probes on a raw socket](probes.md#the-agents-delay-failed-probes), without a context's timer | 0.151 | 33 |
| `waitid` replaces `/proc` for a child | 0.145 | 31 |
| The holder says when a log is large, instead of a `stat` of each every 2 s | 0.108 | 27 |
| The other changes up to then, among them a [slower monitor thread](launch-cost.md) | 0.103 | 26 |

An adopted instance is no child, so its check still reads `/proc`.

## Each kind of probe

The same with the default `GOMAXPROCS`, in one run. The bare probes are a C program that makes only their system calls.

| % of a core | `notify` | `running` | `tcp` | `http` |
| --- | ---: | ---: | ---: | ---: |
| `b72c9077` | 0.780 | 0.807 | 1.144 | 1.828 |
| Now; the median and the largest | 0.141, 0.153 | 0.136, 0.141 | 0.233, 0.251 | 0.386, 0.393 |
| Bare probes | | | 0.075 | 0.098 |

The target of 0.15% is missed with `tcp` and `http`: on this host an agent without them and the bare probes together exceed it.

## What did not pay

| tried, with `tcp` probes | % of a core |
| --- | --- |
| `connect` and `close` as raw system calls, so that the monitor hands over no processor | 0.211 against 0.226 |
| `GOMAXPROCS` of 1, 2 and 4; the first would limit lookups to one core | 0.205, 0.226, 0.233 |

With `tcp` probes, half of the samples are in the probes, mostly in the kernel's handshake. Heartbeats have 19%, the checks of each second 16%, and collections 13%.

A wrong start: the benchmark first had 8 machines, all of them witness candidates, whose heartbeats from the leader hid the smaller gains. It now leaves those out.

## On quieter cores

One run at `a87827d8`, which also has [the runtime's tuning](back-pressure.md#the-go-runtime), on 4 CPUs of its own: `notify` 0.069%, `running` 0.065%, `tcp` 0.138% and `http` 0.202%. The bare probes took 0.059 and 0.074%.
Only `http` misses the target there. This run does not separate the tuning from the lower load.
