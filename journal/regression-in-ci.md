# Regression scripts in CI

**Problem.** About 410 scripts on real processes took over 3 hours in sequence, and CI ran none. A CI that fails at random is worse than none, and a failed script must not be repeated until it passes.

All figures are real, on 26 of 32 cores that other work kept saturated, at load averages of 200 to 2,000.

## How many at once

A script mostly waits: it uses 0.4 cores on average, where the runner had assumed 2. `durations.csv` now has each script's time and CPU time, and the runner fills half of the cores by those, longest first.
The CPU time is sampled from the process tree, because `wait4` misses every process that ends with its PID namespace.

## What made scripts fail

| cause | evidence | consequence |
| --- | --- | --- |
| `lumen init` syncs its whole file system | Beside a fleet on the same disk it exceeded a timeout of 60 s, and 17 of 29 `ledger` scripts failed. On a tmpfs none did. | CI puts `TMPDIR` on a tmpfs. |
| A tmpfs | `lumen doctor` rejects it. `lumend wait` trusts an open gate's marker there, since a real reboot empties a tmpfs and the harness's does not. | Scripts of those stay out. |
| 14 scripts that start at once on a saturated machine | In 2 of 9 runs, 10 scripts of that first batch waited over 30 s for their first instances, and no later one failed. A Python program then took 22 s to start. | Scripts start 1.5 s apart, each in its own session, since autogroups give a whole session one CPU weight. Those 10 stay out. |
| Lack of CPU time | `agent/14` launched half of its 300 commands in time. | It stays out. |

## The selection

All 167 scripts of `agent`, `plans`, `ledger` and `scheduler` would fit into 6 minutes by those costs. But if each fails once in 500 runs, such a stage fails once in 4, and a few runs cannot tell that rate from zero.
So `ci.txt` has 40 that can be repeated often as a whole. It omits those that race with an `execve`, need the git history or are expected to fail, and those of data directories and reservations, which were being redesigned.

37 of them passed all 15 runs of the stage, and 3 that were added later all of their 11. With 14 at once, the last five runs took 83 to 135 s.
The fleet's smoke test passed 13 of 14 runs, ten in 29 to 43 s and the slowest in 134 s. It failed when its hosts started late and refused the epoch; they now warn instead.

## Overlapping stages

In one run before the change, `go vet` took 12 s, the linter 29, the package 38, the tests 336, the mutations 145, and the race detector 332, of which about 35 were compilation.
Those that mostly compile now run at once. The tests, the race detector and the scripts do not overlap: they have real timeouts, and in that run other load failed a supervisor test under the race detector.
