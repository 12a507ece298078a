# The forecast

`lumen status` must predict the end of a recovery within 15%, in a fraction of a second, on the leader.

## Options

| option | finding |
| --- | --- |
| Simulate the rest | Generating a full-size region and simulating its first 15 minutes takes about 30 CPU seconds. |
| Read the scheduler's own forecast | Not tried. It exists only under the default policy, and takes the longest path of mean durations, which ignores late machines and stragglers. |
| Combine a path time and a drain time | Chosen. |

The *path time* is the median of 9 passes over the graph with unlimited shared capacity. Each draws durations from the ratios that the node has seen, of
services to their estimates and of instances to their service. Dark machines boot at the rate of the last 3 minutes.
The *drain time* is that of the slowest budget or start limit, by the scheduler's formula for a shrinking headroom.

The forecast is the 4-norm of the two, because a recovery in which they are equal takes longer than either. The exponent was a first guess and was never tuned.

## What serving leaves out

Serving needs 99% of the instances, and where `run_watts` use up a budget the last 1% takes very long. Highest error from a third of the way through,
simulated at scale 0.05 on seeds 1 and 2:

| the spare 1% is | `leaf-power` | `steady-draw` |
| --- | ---: | ---: |
| What comes last in the order of yield | +43.9% | +21.0% |
| The costliest starts of the congested domains, as in the scheduler | +39.6% | +0.8% |
| The same, removed in 9 parts | +4.7% | +0.8% |

The second version was right for most of a run, and then jumped by up to 1,100 s from one minute to the next. It chose the congested domains once, so one slow
domain could take the whole 1% and leave the next slowest untouched.

At full size on unseen seeds, 521 of 525 forecasts were within 15%. The other four, all in one `service-limits` region, were up to 18.7% late; the cause was not investigated.

## In real drills

The first full-size drill forecast 1,255 s at a third of the way, against an outcome of 2,093. The simulation had not shown this. The likely cause was found by the operator trial:
a restarted node timed the starts of its replayed log as 0 s. After that fix, the forecast at the same point was 2,362 against 2,106.
