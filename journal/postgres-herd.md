# A real herd behind PostgreSQL

**Problem.** Windows were designed against the scenario's formula of a collapse. A real server has other curves, and its clients have timeouts.

**Method.** `benchmarks/postgres_herd.py` starts 60 clients, each of which repeats one query through `psql` until it succeeds within 5 s. PostgreSQL 15 has one core, and no limit is declared.
Every client also declares an idle Redis server, so that the attribution can be wrong. No start succeeds before the first cut, so Lumen knows only the `start_estimate` of 3 s.

Real, with 3 ledger nodes and 4 agents on one busy host of 32 cores, at commit `51073153`. Seconds from the first client's launch until all are ready:

| clients | windows off | a declared limit of 6 | the defaults | leader killed at a quarter | leader killed at the first preemption |
| --- | --- | ---: | --- | --- | ---: |
| `statement_timeout` cancels the query | None ready after 180 | 31 | 60, 57, 58 | 60, 58, 59 | 62 |
| The client leaves, and its query goes on | None ready after 180 | 31 | 86, 93, 94 | 85, 94, 93 | 90 |
| As the first, but one service instead of 20 | None ready after 180 | 31 | 73, 71, 77 | 72, 71, 82 | 78 |

Each of the 21 runs with windows needed one cut, which named PostgreSQL and preempted every client once. A recovery takes 1.8 to 3 times that with the right limit, and a failover adds nothing that these runs can show.

**What failed.** The first version pinned the server to a core with `taskset`. Other work shared that core, so even the declared limit left 9 clients unready after 300 s. These runs use a cgroup with a quota of one core.
In that starved run, with an earlier controller, the later cuts blamed Redis, and 17 clients were ready after 300 s. A capacity of 2 or 3 starts has not been tried again.
