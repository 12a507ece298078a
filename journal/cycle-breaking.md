# Choosing the soft edges to break

## Problem

The broken set must be minimal (restoring any one edge closes a cycle) and independent of the order of declaration.
It should also be small, since each broken edge is an ordering that the operator asked for and does not get. The
smallest set is NP-hard to find. A few backward edges suffice to make the problem large: with 2% of 150,000 edges
pointing against the layers, 12,249 of 18,000 services form one strongly connected component.

## Options

All of them number the services by lowercase name and return a minimal set.

- **Search:** add soft edges one at a time, each after a depth-first search for a path back.
- **Hard order:** sort by the hard edges and keep every edge that points forward. Then restore the backward edges that
  close no cycle, shortest first. One traversal with a 512-bit mask per service decides 512 of them.
- **Greedy order:** the same, from the order of Eades, Lin and Smyth, constrained by the hard edges (commit `cd4213e`).
- **Sifting:** before restoring, move each service to its best position, in 8 passes.

## Measurements

Real runs on synthetic graphs: `go test ./internal/digraph -run '^$' -bench FeedbackArcs -benchtime 1x`, on a 2-core
machine shared with other jobs. The counts are deterministic.

| Broken edges, 18,000 services | 2% backward | 20% backward | 2% backward, no hard edge |
| --- | ---: | ---: | ---: |
| Soft edges in the component | 27,958 | 58,175 | 103,085 |
| Search | 2,168 | 22,400 | not run |
| Hard order | 1,879 | 21,238 | 16,899 |
| Greedy order | 1,982 | 21,771 | 7,458 |
| Greedy order, sifted | 1,891 | 21,014 | 1,851 |
| **Hard order, sifted** | **1,872** | **20,739** | **1,843** |

| Seconds | 2% | 20% | 2%, 5 times the size | 20%, 5 times the size |
| --- | ---: | ---: | ---: | ---: |
| Search (wall, 1 run) | 1.26 | 5.04 | not run | not run |
| Hard order (wall; 3 runs, or 1) | 0.03 to 0.04 | 0.14 to 0.22 | 0.77 | 5.5 |
| Greedy order, sifted (wall; 3 runs, last column 2) | 0.06 to 0.07 | 0.19 to 0.34 | 0.89 to 2.5 | 5.6 to 5.7 |
| Hard order, sifted (CPU, 1 run, load average above 15) | 0.11 | 0.38 | 1.5 | 13.9 |
| The same with landmarks (CPU, 1 run, load average up to 39) | 0.20 | 0.48 | 2.3 | 8.1 |

The last two rows ran under far more contention than the others and are not comparable with them.

## Decision

Hard order with sifting: the fewest broken edges in all three graphs, with less code than the greedy order.

- The greedy order was the first choice, and a wrong guess. Where hard edges exist they reveal the layers better than
  degrees do. Where none exist, sifting does nearly all of the work. That case is real: `lumen check` runs the same
  code on a hard component to suggest which edges to declare soft.
- With 2, 8 and 32 passes, the three graphs gave 1,866, 1,872 and 1,856; 20,858, 20,739 and 20,726; and 1,900, 1,843
  and 1,850. Little is gained after 8.
- Restoring is quadratic: backward edges / 512 traversals. Landmarks (commit `7ec2fa9`) first rejected each edge with
  a path back through one of 512 well-connected services. That helped only with over 100,000 broken edges, so it was
  removed. The generated full region has about 1,500.

An edit can change any broken edge, except one that closes a cycle with hard edges alone.

## Shorter chains

Two minimal sets of the same size can differ by minutes. One kept edge from a core service to a backend delays everything above that core service.
The measure here is the mean time at which a service is ready, from the estimates alone, in generated `deep-graph` regions of 18,000 services.

| seconds | seed 1 | seed 2 | seed 3 | seed 201 |
| --- | ---: | ---: | ---: | ---: |
| Sifting, with weights of 3, 4 or 5 by the levels that the hard edges give | 724 | 661 | 636 | 913 |
| + restoring in the order of those levels (not kept) | 638 | 650 | 643 | 910 |
| **+ one exchange:** remove each soft edge that begins a longest chain, restore by the levels of the rest, and keep the better set | 631 | 648 | 636 | 910 |
| + up to 4 exchanges | 631 | 648 | 636 | 910 |
| Breaking exactly the edges that the generator added to close cycles | 630 | 648 | 635 | 651 |

The weights alone took 751 s to 582 s in one of 12 regions, and changed the others by under 2%. Starting from the order of the levels was worse, at 630 s against 530 s on `mixed`.
Lengths count edges, not estimates, so a new `start_estimate` changes no broken edge. The three synthetic graphs then had 1,848, 20,592 and 1,843 broken edges, for 0.2, 0.8 and 0.4 s of CPU time on a loaded machine.

## Fan-in and exchanges

None of those found the better set of seed 201, and it was no exception: in 9 of seeds 1 to 30 the longest chain was over 5% longer than with the generator's set.
The variants were tried on about 10 of the worst seeds. These are four of them, in the same measure as above.

| seconds | 201 | 4 | 14 | 16 | kept |
| --- | ---: | ---: | ---: | ---: | --- |
| Before | 910 | 746 | 758 | 1,041 | |
| Exchanging a costly edge for the cheapest path that closes a cycle with it | 909 | 743 | 639 | 1,041 | no |
| The same, with costs from the whole graph instead of one component | 909 | 743 | 720 | 772 | no |
| First removing the edges that close a cycle with hard edges alone, and solving each remaining component | 915 | 753 | 774 | 1,000 | no |
| A: the same, solving the whole graph at once | 911 | 746 | 769 | 1,042 | yes |
| A + sifting by which end has the larger fan-in | 654 | 745 | 736 | 758 | no |
| A + sifting weighted by the share of the fan-in | 911 | 743 | 769 | 695 | yes |
| A + exchanging for the shortest path, with conflicts decided by fan-in | 651 | 640 | 640 | 733 | yes |
| **A + the last two** | 651 | 639 | 640 | 672 | |
| The generator's set | 651 | 640 | 641 | 672 | |

A component alone hides the thousands of services outside it that wait for a core service. The cheapest path was a wrong guess: it strings together broken edges that exclude each other.

| 60 new graphs of that size (seeds 101 to 160): the longest chain against the generator's set | mean | over 10% longer | worst |
| --- | ---: | ---: | ---: |
| Before | +5.9% | 15 | +35% |
| After | +0.5% | 0 | +4.5% |

Their number of broken edges is the same. The three synthetic graphs now have 1,874, 20,677 and 1,869, for 0.6, 0.8 and 0.4 s of CPU time; without limits on the work of the exchanges, 0.6, 4.0 and 3.0 s.

The simulated recovery of seed 201, which prompted all this, **did not change**: it is 11% above `bound_seconds`. Its critical path has two starts of 513 and 910 s. The bound
ignores every soft edge on a cycle; with the edges that the plan keeps it is 2,896 s, and the run takes 2,898 s. Only the true durations show that another set would be better.

## Durations

**Problem.** In `soft-cycles` every policy ended far above the bound, which counts no soft edge on a cycle. Lengths counted edges, so the set could not know a slow service.

The structural set stays the first step. Each of up to 6 rounds then removes the kept soft edges that make a path longer than a limit, restores every edge that closes no cycle, shortest
path first, and keeps the result if the longest plus the mean path falls by 1%. `break_cycles: fastest` takes the same first step with the tightest limit, and restores nothing.

Simulated percent above the tight bound, at `--scale 0.05`, seeds 1 to 4:

| variant | `deep-graph` | `soft-cycles` | the same with exact estimates | kept |
| --- | ---: | ---: | --- | --- |
| Lengths in edges | 4.5 | 7.5 | 4.2, 32.4 | |
| A minimal set by estimates | 4.5 | 7.5 | 4.2, 32.4 | the default |
| + an exchange with the shortest return path of each late edge | | | 4.2, 32.4 | no |
| A minimal set by recorded durations | 2.7 | 7.6 | | in `lumen apply` |
| `fastest` by estimates | 4.5 | 0.2 | not run, 0.3 | the option |
| `fastest` by recorded durations | 0.4 | 0.2 | | |

A better minimal set was expected to gain much in `soft-cycles`, and gains nothing. The late edges there point down the layers. To break one in a minimal set, a path of upward edges must be kept, which costs more.
`fastest` broke only 7 to 17 edges beyond the 386 to 395 of the minimal set. It is no default, because the operator asked for those orderings and no cycle forbids them.
At full size it took `soft-cycles` from 1,394 s to 1,236 s with seed 1502, and changed nothing with seed 1501.
