# The builds behind the first release's figures

**Problem.** docs/performance.md named a dozen commits, lost runs and earlier builds, so a reader could not tell which figure described the product.
None of its figures came from the release `c7effc4` itself: each was measured when its subject was last worked on.

**Decision.** The page says once in each section which build it measured, and calls all of these builds "for the first release". Dropping the labels was rejected,
because an old figure would then pass for a present one. `git show c7effc4:docs/performance.md` has the figures as they were released.

| measurement | commit | commits before the release |
| --- | --- | ---: |
| Start order, its drill of 100 machines, and the scheduler's benchmarks | `d19c6f6` | 41 |
| Time and memory of `lumen simulate` | `6ca1f18` | 56 |
| An agent's memory | `216f50a` | 210 |
| Idle CPU, the storm, overload, cost against size | `6f9a066` | 42 |
| Overload with five nodes on one host | `ce5aa0f` | 89 |
| Viewers | `1b752b1` | 37 |
| The flat region, the comparison with `baseline`, 1,000 agent processes | `4ea731e` | 13 |
| Launch latency | `1e13791`; the best run is [run 2](launch-latency.md#runs) | 79 |
| Faults at full size | `2ad6bc9` | 51 |
| Durable writes | `61c2d7f` | 43 |
| Commands with 16 agents | `d19c6f6`; the cluster commands at full size `14d6687`, on the fastest host | 41, 22 |
| Commands in the full drill | `b8f4b34` | 18 |

The one full-size `serving_seconds` (2,093) and the comparison of `--direct-streams` and `--follow-all-services` are from [the first full-size drills](full-size-drill.md). The latter still used gRPC.

## Runs that were disturbed or lost

"Steal" is CPU time that the hypervisor gave to other guests.

- **Viewers.** A [bug in the script](full-size-drill.md#six-runs-without-a-result) lost `serving_seconds` and the count of violations of all six runs, which left only their wall times.
  With viewers those were 497, 484 and 486 s, at 104, 31 and 74 s of steal. Without viewers they were 541, 484 and 488 s, at 334, 25 and 75 s.
- **`lumen simulate`.** The third run missed its 60 s with 65 s of steal.
- **The flat region** [fell to 77,700 and 22,300 instances/s](write-path.md#the-flat-region-under-steal) under steal, in slightly earlier builds.
- **Commands in the full drill.** The drill was ended 97 s into `certificate revoke`, so it lacks that command and the later ones. No cluster with 200,000 agents was run.

## Small drills

On a 2-core machine, one run each, before the first release and with 0 violations: the built-in region took 23 s, with `serving_seconds` 18.8. 100 machines with 3,000 fakes at `--speed 10` took 276 s,
with `serving_seconds` 1,997 against 1,868 simulated. A fake took about 1 MiB and 5 ms of CPU time to start, and an agent 7 threads and 7 MiB.
