# Ranking single points of failure

## Problem

`lumen check` asks, for each of 40,000 machines and 329 domains, how many services could not reach `min_ready`
without it. The whole command has 5 s. Reachability between services is not enough: an edge with `scope: machine`
blocks only some instances, and whether the rest suffice depends on the loss.

## Options

Real CPU times for the generated full region, from profiles of `go test ./internal/analysis -run '^$' -bench .` on a
heavily loaded 2-core machine.

| Method | Time |
| --- | ---: |
| Decide every instance for each loss (kept as the tests' oracle) | 1.7 s for one machine |
| Instance classes, 63 losses per traversal | 3.4 s for all |
| **The same, evaluating only the services that a batch changes** | **0.6 s for all, with the other checks** |

Instances of a service that wait for the same local dependencies form one class, so the graph has classes in place of
2.1M instances. Each class holds a 64-bit mask: 63 losses, and one bit for no loss, which excludes services that are
unserved anyway.

The bit-parallel traversal was expected to take 0.3 s and took ten times that: it visited 18,000 services 635 times,
although 63 machines hold instances of few of them. Now a service is evaluated only if it lost instances or a
dependency's result changed. The text report of the full region is identical.

## Limit

With `min_ready: 100%` on every service, nearly every result changes in every batch, and the ranking takes 3.6 s
(`BenchmarkSinglePointsWorstCase`).
