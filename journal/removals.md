# Removing code

**Problem.** The first release had 71,687 lines of Go, without tests and generated code. The target was to save 2,500 by removing duplicate mechanisms, with no documented feature lost.

**The target is missed: the net saving is 166 lines.** Counted by `git show --numstat -M COMMIT -- '*.go' ':!*_test.go' ':!internal/lumenpb'`. Each commit's parent holds the removed code.

| commit | change | deleted | added | saved | cost |
| --- | --- | ---: | ---: | ---: | --- |
| `fac8a4e` | Discovery keeps one HTTP server and one DNS codec. The same commit bounds their memory. | 763 | 418 | 345 | [About half of the highest lookup rate](lookup-speed.md#the-fast-paths-were-removed) |
| `6eb3dde` | [A program for the daemons](daemon-program.md) | 199 | 273 | -74 | A second executable |
| `8b55d6e` | One launcher, and `agent.Rehearsal` | 212 | 341 | -129 | None; the tests lost another 39 lines |
| `d906d4b` | `conc` runs the parallel passes | 28 | 4 | 24 | One more library |

`fa1f585` removed 633 more, but those were switches and a bound that had been added after the release, so they do not count.
Moving side effects out of `if` headers adds a line for each, 215 in `4c78457`. New features have added over 35,000 lines meanwhile.

## Why the estimate was wrong

- **The launchers shared little.** The drill, `bench`, three test harnesses and `benchmarks/changes` each had 15 to 30 lines that fork, log, kill and reap. All now use `localcluster`.
  The rest differs for a reason: the drill plays faults, and `bench` schedules load. The Python scripts keep their own, because they test a binary from outside.
- **The framing stays**, because [it takes half the CPU time of gRPC](stream-framing.md).
- **No switch had to go.** `--direct-streams` and `--follow-all-services` could be set only in a drill, and are now flags of the agent too. Every other one already had a flag.
- **There is no dead code to speak of.** At `6eb3dde`, `deadcode ./cmd/... ./benchmarks/...` listed 26 functions outside generated code: one of the public client, and the rest for tests and the protocol simulation.
  A search for five or more identical lines found no copy longer than seven.

These hand-written mechanisms could go without the loss of a feature. They stay, because together they are under 400 lines and each has a measured gain.

| mechanism | lines | gain |
| --- | ---: | --- |
| Raw system calls on streams | 89 | [About 6% of a drill's CPU time](launch-latency.md) |
| Huge pages | 56 | The same |
| The table of names | 75 | [Over half of the time for reading placements](command-timing.md#growth-of-check-and-verify), with parsing on a second core |
| The timer heap | 62 | `container/heap` took 7% of a simulation |
| The checker's prefetch | 44 | Part of the same entry's gain in `verify` |

## The short tests

`go test -short` ran nearly every test, and every drill. `testsupport.SkipIfShort` now leaves out the tests with real clusters, supervised processes or a browser, the seed searches, and most others that took over a second.
Fewer seeds under `-short` was the alternative. It was not taken because several searches assert their coverage, which a smaller count would fail or weaken.
CI's race detector relied on `-short` to skip four tests. It now names those, and so loses none of the others.
