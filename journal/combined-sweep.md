# The first sweep of the combined redesigns

The two-set ready view, kept grants, launch pacing, instance UIDs, the admitted set and reboot loops had each been simulated alone.

Simulated on 7 cores of a loaded 32-core machine: `go test ./internal/rehearsal/simulation/protocolsim -run 'TestSeeds$' -first-seed FIRST -seed-count 250`, with `GOGC=800`.
`FIRST` is 41,000 above each of 28 first seeds:

| offset | kinds, in millions |
| ---: | --- |
| 0 and 500,000 | 0, 1, 2, 10, 20, 25, 30 |
| 250,000 | 2, 10, 25, 30 |
| 450,000 | 2, 10, 20, 30 |
| 750,000 | 2, 25, 30 |
| 950,000 | 2, 10, 30 |

At commit `3e1574df`, 4 of the 7,000 failed. With the three fixes, only the last does.

| seed | cause |
| --- | --- |
| 30,791,135, and 30,450,060 of an earlier run | [A caller waited on an added instance](bugs/seed-caller-waits-on-an-added-instance.md) |
| 30,491,147 | [A declared added instance blocked its service](bugs/seed-declared-added-instance-blocks-its-service.md) |
| 2,541,230 | [A prepared scheduler missed an exit](bugs/seed-prepared-scheduler-misses-an-exit.md) |
| 2,991,228 | A false violation of P3 |

## The false violation

An instance gets another port, and still runs at the former one when the next plan declares both. It stays there with its data, and the other port gets a new row.
With UIDs the checker sees that. Without them it sees a new row at an unchanged placement.

- *Keep the row of the unchanged placement.* It was built, passed the seed, and was dropped: the data then goes to the new port, while `b72c9077` leaves it with the running process.
- *Keep that row, and give it another directory,* as `b72c9077` does. It needs the directory assignment that the UIDs replaced, and was not built.
- **Let the checker accept it** if the removed row has had no process since the change, and a row of that machine that had left before it came is declared again. That row need not be live: its grant can be open without a process.
  Each such row excuses one. `TestCheckerAcceptsOnlyAReturnToTheFormerPortWithoutUIDs` has three neighboring cases that stay violations.

## Not reproduced

Seeds 2,450,058 and 2,450,189 stalled once during the work on UIDs. Both pass at `281c8913`, `7d14fed7`, `3e1574df` and 15 other revisions of that work, so their cause is unknown.
