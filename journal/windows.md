# Windows against overloaded dependencies

**Problem.** With [capacities that the manifest does not declare](true-scenarios.md), 4 of 5 simulated regions never served. On real processes, 40 clients of a server that takes 4 never did.

A collapse comes 30 s after a burst, and a start takes 60 s or more. So nothing has finished when it begins, and nothing finishes during it. The only evidence is the age of unfinished starts.
[The manual](../docs/scheduler.md#windows) has the rules. `benchmarks/overload` measures them, also on curves and capacities that no scenario file can state.
