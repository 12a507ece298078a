# A separate program for the daemons

**Problem.** The program that ran as root on every host also held the simulator, the importers and their parsers, and a fake service that takes over the process in `init` if one variable is set. `lumen sync` was about to add client-go.

| option | judgement |
| --- | --- |
| A build tag that leaves commands out of `lumen` | Two different programs would have one name, and the ordinary tests would never build the one that ships. |
| A small `lumen` that executes a second program for the other commands | `go install ./cmd/lumen` alone would no longer give `lumen drill`, as the first release documents. |
| `lumend`, with the commands of a host; `lumen` keeps them too (chosen) | Nothing documented changes. Both get those commands from one package, so they cannot differ. |
| One program for agents and one for ledger nodes | An agent hosts a witness, which is in package `consensus`, so it would still link Pebble, Raft and gRPC. |
| A second Debian package for `lumend` | `dpkg -i` of the new `lumen` alone would remove the units of a running first release. One package holds both, so a host still stores `lumen`, but no unit of a host runs it. |

Only the chosen option was built. `--record` is a documented flag of both daemons and was part of the drill's package, so it became `cluster/hostrecord`.
A test lists the libraries that `lumend` may import. A list of forbidden ones would not have caught the next large dependency.

[The figures](../docs/performance.md#the-size-of-the-programs) contradict the guess that rehearsals were much of the size: `lumend` is only 6% smaller than the first release, and 14% smaller than `lumen` just before the split (43.3 MB stripped, at `e2e6dc5`).
Its largest parts by `go tool nm -size` are Lumen's own code (2.2 MB), Pebble (2.1 MB) and gonum (1.3 MB, for two statistical packages). The gain is in the code that can run as root.

`benchmarks/upgrade/rolling.py` from `c7effc4` to `lumend` at `6eb3dde` restarted no instance, and all 7,278 answers were complete (real, one run on a 2-core machine).
