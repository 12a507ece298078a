# Measuring a real fleet

**Problem.** The [first full-size run](starting-point.md) used prototype scripts. They had no warmups, saw no attempt that was killed, allowed one run on a host, and left half of the figures to be counted by hand.
[`benchmarks/fleet`](../benchmarks/fleet/README.md) replaces them. It must measure any build, so it uses only the processes' own records and what `b72c9077` already offers: `lumen status`, `/metrics` and the logs.

## Choices

| question | rejected | chosen |
| --- | --- | --- |
| What does a process record? | Only its end. A killed attempt then leaves nothing, and launches cannot be compared with grants. | Its launch and its end. That compresses to 12 bytes an instance. |
| An instance's CPU time | `/proc/PID/stat` counts ticks of 10 ms, and an instance takes about 2. | The process's CPU clock |
| The leader's power cut | SIGKILL resets its connections, which tells every peer at once. | SIGSTOP. The kernel still acknowledges segments, so peers learn nothing from TCP. |
| Where no limit binds | Modelling the budgets and limits again | The services that wait at most 0.1 s in the simulation: 11,287 of 17,958 in the full region |
| One copy of equal files | Hard links by content. Nodes' logs and witnesses' states are equal at first, and are then changed in place. | One copy in the bundle, and links only where `lumen init` made them |

## Wrong guesses

- **A cold start grants nothing for 4 s,** so the counters of the replayed log can be read at leisure. It only proves no view fresh for that long: grants began 1.1 s after the election, and one run counted 998 grants for 999 launches.
  The counters are now read before the first agent starts. They are still a few too low if machines boot within a second of the election.
- **A pause that is sent at power-on precedes the first boot, 3 s later.** It committed after 5 s, when 93 of 3,150 instances had been granted. The hosts now wait until they see the pause.
- **Agents and instances compete on equal terms.** With autogroups the kernel weighs sessions. Each instance has its own, and all agents of a host share one. That stays the default, as in the starting point; `--agent-nice` gives each agent a session.
- **The disk does not matter.** Beside other users of one virtual disk, 60 machines waited for it during 38% of their CPUs' time. On a tmpfs the same region waited for 3% (real, `b72c9077`, 4 shared cores, with instant services in the second run).

## Checking the analysis

The simulation's own trace of the full region (`lumen generate --hard-cycles 0`, divisor 6, `b72c9077`), written as the records of 80 hosts, gives its `serving_seconds` of 482.7 again, no violation, and the site at 99.75% of its budget.
That analysis takes 48 s. Real small runs reach 99.99 to 100.00% of a budget with no clock tolerance and no violation, so the check has no slack there.
