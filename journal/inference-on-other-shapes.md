# Inference on regions of other shapes

**Problem.** [Observed edges](observed-edges.md) and [windows](windows.md) were tuned and measured on `lumen generate`, whose regions are large and alike. There the worst run takes 1.26 times as long as its true manifest.
Small regions of other shapes showed what that hides. At first a single crash after a needless lookup ended a run as a stall, and a crash loop made a true manifest 5 times slower. Those are fixed.

**Method.** [`benchmarks/shapes`](../benchmarks/shapes/README.md) draws regions of 3 to 60 services on 1 to 300 machines, and has fixed regions of one case each.
It simulates each for at most 6 hours with inference, without it, and with the true edges and limits. The ratio is of the first `serving_seconds` to the last. The target is 1.3, or 1.03 for a true manifest.

## Results

Simulated at commit `c890de41`, on an AMD EPYC host of 32 cores: `benchmarks/shapes/run.py --seeds $(seq 9001 9100)`. These seeds were not used in development. The regions that are missing from 100 drew an invalid manifest.
No run broke a promise. The misses include the regions that never serve, and the worst ratio excludes them.

| kind | regions | median | worst | miss the target | never serve | never serve without inference |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `plain`: a true manifest | 98 | 1.00 | 1.00 | 0 | 0 | 0 |
| `wild`: the same with slow starts, crashes and poor estimates | 87 | 1.00 | 1.12 | 1 | 0 | 0 |
| `lookup`: the same as `plain` with needless lookups | 98 | 1.00 | 1.09 | 6 | 0 | 0 |
| `edges`: omitted edges | 98 | 1.00 | 2.26 | 8 | 0 | 33 |
| `caps`: undeclared capacities | 98 | 1.00 | 8.24 | 29 | 1 | 19 |

The medians say little, since an error need not delay a small region. Seven `caps` regions have a collapse of over 5 minutes, and three `lookup` regions keep a false edge.
With a wrong manifest, inference itself costs over 10% in `caps` 9005 and 9067 and in `edges` 9054, which take 1.5 to 1.6 times as long as without it.

## Open failures

Each is reproduced by `benchmarks/shapes/run.py` with these arguments. The ratios of fixed regions are of `settled_seconds`.

| failure | arguments | ratio |
| --- | --- | ---: |
| A collapse lasts until the time limit, despite a window | `--kinds caps --seeds 9070` | never |
| Collapses of 115 and 37 minutes, despite windows | `--kinds caps --seeds 9041 9035` | 8.2, 7.4 |
| 12 starts that keep hitting `start_timeout` get no window | `--fixed K3` | never |
| 20 or 40 such starts get one, but late | `--fixed K1 K2` | 2.8, 5.7 |
| A collapse under 7 starts gets no window | `--fixed C3` | 10.3 |
| The dependency recovers only after 10 minutes without load | `--fixed C1-one-10-2-600` | 17.3 |
| Oneshots, which cannot be preempted, are part of the load | `--fixed C6-oneshot` | 4.0 |
| A waiting group holds the `max_starts` that its undeclared dependency needs | `--fixed E6-group-wait-lookup` | never |
| The oldest waiting start keeps its machine's `max_starts` | `--fixed E1-wait-lookup` | 1.7 |
| A chain of four waits without evidence, under `max_starts` | `--fixed E2-chain-wait-none` | 7.8 |
| A wait without evidence confirms a false window on a declared dependency, which later recoveries keep. Without inference the ratio is 1. | `--fixed G3` | 1.4 |
| True manifest: a needless lookup holds the siblings of a slow start, or restarts it | `--fixed H2 H5` | 1.2, 1.7 |
| True manifest: a slow start with the default estimate yields its `max_starts` | `--fixed H4` | 1.5 |
| True manifest: hung disks look like an overload | `--fixed H7-hang-disk` | 1.7 |
