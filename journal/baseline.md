# The baseline

The tag `baseline` is commit 8cb01425660b948deab70131300ad16c95ea5ae3, the first version that cold-starts a region from end to end. Agents talk straight to
the leader, and services start by priority and longest remaining path. All figures are from a 2-core machine, with 0 violations.

| what | command | result |
| --- | --- | --- |
| Built-in region, real | `lumen drill` | 21 s of wall time; `serving_seconds` 17.3, bound 14.4 |
| 100 machines and 3,000 fakes, real, at an earlier commit whose generator gave another region | `lumen drill --speed 10` | `serving_seconds` 976, and 1,099 beside other load; 930 simulated |
| That size from the present generator, simulated | `lumen simulate` | `serving_seconds` 2,195 |
| Full region, real | `lumen check` | 3.7, 4.5 and 4.3 s |
| Full region, simulated | `lumen simulate` | `serving_seconds` 2,545, bound 1,827, priority 0 at 923, complete at 3,783 |
| Its cost | | 111 s of CPU time beside other load (69 s in a quieter run a few commits earlier, with 1,029 MiB) |

The full region is the output of `lumen generate` with its defaults.
