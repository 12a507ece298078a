# Explaining a simulated run

**Problem.** `serving_seconds` does not tell an operator what to change. All figures are simulated, on `lumen generate --scale 0.05` with seed 1,
under the order by priority and longest remaining path.

**Where the causes come from.** The scheduler could log why it defers each start, but that slows every run and ties the report to one policy, so it was not built.
The analysis replays the machines' events instead, and records them only on request. A wait goes to the instance's fullest capacity. The threshold is three quarters,
because the scheduler defers from there, and because a large limit always has a few free slots while grants are in flight. At most 5 s of any profile's path stayed unexplained.

**A wrong first version** counted all time from an instance's first attempt as starting. On `power-shortage` it reported a start of 4,717 s. The time between attempts is now attributed like any other wait.

**Time on the path predicts a saving poorly,** so each suggestion is a run of its own. On `mixed` (1,858 s, `--suggest 6`):

| change | time on the path | saved |
| --- | ---: | ---: |
| Site budget +10% | 743 s | 252 s |
| Remove the edge to `backend-449` | 561 s | 26 s |
| Remove the edge to `backend-371` | 585 s | 1 s |
| Double `max_starts` of machines with at most 6 | 21 s | -21 s |

Candidates are therefore taken from each kind in turn, not by time alone.

**The forecast is not centred on the first run.** Five resampled runs took 1,896 to 2,139 s. The likely cause is that the factor per service widens the spread, and the slowest chain decides.
