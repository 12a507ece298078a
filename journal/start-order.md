# The order of starts

**Problem.** Longest remaining path first, over whole services, ended 48% above `tight_bound_seconds` where a budget or a shared limit binds.

All figures are simulated: the percentage by which `serving_seconds` exceeds the tight bound, at `--scale 0.05` with uniform priorities. The columns are `mixed`, `site-power`,
`steady-draw`, `leaf-power`, `machine-limits`, `dependent-limits` and `unreliable`. `benchmarks/tuning` and its switches are in commits 7ed5850, 3bb0006 and c8a7303, one per round.
[performance.md](../docs/performance.md#start-order) has the result at full size, on other seeds.

## Round 1: each idea alone (seeds 1 and 2)

| variant | mixed | site | steady | leaf | machine | dependent | unreliable | mean | kept |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| `critical-path` | 45 | 28 | 66 | 87 | 22 | 16 | 71 | 47.9 | |
| + no three-quarter share | 45 | 28 | 66 | 87 | 22 | 16 | 71 | 47.7 | no |
| + small starts pass a blocked one | 54 | 32 | 93 | 76 | 22 | 16 | 84 | 53.7 | no |
| + observed durations | 46 | 28 | 67 | 82 | 23 | 16 | 70 | 47.3 | yes |
| + rounds of `max_starts` in paths | 45 | 28 | 66 | 87 | 22 | 16 | 72 | 47.9 | yes |
| + queueing in paths | 36 | 28 | 60 | 83 | 22 | 16 | 63 | 44.1 | yes |
| + quotas first | 38 | 27 | 71 | 89 | 14 | 10 | 75 | 46.2 | yes |
| Quotas + the rest longest first | 33 | 23 | 63 | 75 | 17 | 10 | 73 | 42.0 | for dependencies' limits |
| Quotas + the rest by surge energy per `run_watts` | 34 | 25 | 46 | 61 | 14 | 10 | 56 | 35.0 | for budgets |
| Quotas + the rest shortest first | 38 | 27 | 71 | 89 | 7 | 10 | 75 | 45.2 | for machines |
| Quotas + the costliest 0.7% last | 35 | 23 | 63 | 55 | 8 | 9 | 86 | 39.9 | yes |
| Quotas + 5% of the headroom held for them | 41 | 30 | 78 | 89 | 14 | 10 | 84 | 49.2 | no |

The three-quarter share was expected to waste capacity; it costs 0.2 points. Rounds gain nothing here, and stay because without them a service with a small `max_starts` looks short.

## Round 2: combinations (seeds 1 to 3)

| variant | mean |
| --- | ---: |
| The kept ideas together | 29.7 |
| + first retries keep their service's rank (they had followed even the last 0.7%; `unreliable` went from 61 to 36) | 25.3 |
| + large quotas with slack go with the bulk | 23.0 |
| + drain time computed in the order of yield (A) | 22.5 |
| A + a quota takes the best yield of a chain of its dependents | 21.0 |
| A + a quota's yield rises with the chain that waits for it | 20.2 |
| A + 200 s of slack, or 20 s per edge (not kept) | 21.3, 21.4 |
| A + both yield rules, and a slack factor of 1.5 instead of 2 (B) | 19.5 |
| B with priorities: quotas of priority 0 never wait (kept) | 19.4 |
| B with priorities: those of 0 and 1; those of all | 22.1; 26.5 |

## Round 3: constants (seeds 1 to 3)

Postponing quotas loses time under `max_dependent_starts`, whose work is the same in any order. Excluding that case, and starting the costliest 0.85% last, gave 18.6, against 50.0 for `critical-path`.
Without observed durations it is 20.2. Moving the quotas of the costliest services to the end as well gave 32.6. No change of one constant moved the mean by more than 0.5.

## Groups

Holding capacity for every blocked `start_together` group left the default policy 20.3% above the best known makespans of PSPLIB. Letting lower ranks pass gave 17.9% if the blocked group has slack, and 11.7%
if always. Only groups may pass: single starts take each watt as it returns, as round 1 shows. This rule was chosen on the same 24 instances that are reported.

## Mistake

`eager` first ranked by the *first* opening of a gate, and nearly equalled `critical-path`: in the ledger of a running region every gate is open, so it inherited the initial order.

## Round 4: why `mixed` stays above its bound

Seed 101 was 22% above `bound_seconds` at full size, and its tight bound is no higher, so power seemed not to bind. That was wrong. Its critical path waited 1,009 s for the site's budget, and on seed 2 at
scale 0.2 the site drew 98% of its headroom from 800 s to the end. The tight bound ignores, among other things, that quotas with a large steady draw must precede their dependents.
After this round seed 101 takes 2,124 s (18%), and 1,899 s (6%) with 100 times the budgets.

These runs are at scale 0.2, with seeds 1 to 3. The switches are in commit 062dcd4.

| variant | mixed | site | steady | leaf | unreliable | mean | kept |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| Round 3 | 16.3 | 14.1 | 22.9 | 21.9 | 17.2 | 18.5 | |
| C: exact counts in the forecast and in the last 0.9%, unbiased durations, paced passes | 17.4 | 15.1 | 20.5 | 22.4 | 17.5 | 18.6 | yes |
| C + Sidney's decomposition in place of the best chain | 17.3 | 15.0 | 20.5 | 22.3 | 17.1 | 18.4 | no |
| C + forward-backward planning | 17.1 | 16.1 | 21.1 | 22.3 | 17.1 | 18.8 | no |
| C + both | 17.4 | 15.4 | 20.5 | 22.3 | 16.5 | 18.4 | no |
| C + 16 early starts of a postponed quota | 17.3 | 15.4 | 20.4 | 22.3 | 15.1 | 18.1 | yes |
| C + estimates scaled by their mean error | 17.4 | 14.7 | 20.6 | 22.1 | 17.4 | 18.5 | yes |
| C + a drain time without the last starts | 17.3 | 14.3 | 20.3 | 21.8 | 17.3 | 18.2 | yes |
| C + the marginal cost of each start | 17.3 | 14.9 | 20.4 | 22.2 | 17.3 | 18.4 | yes |
| C + the last two + a final round of short, costly starts | 15.9 | 10.6 | 18.4 | 20.3 | 17.9 | 16.6 | yes |
| C + [broken edges weighted by level](cycle-breaking.md#shorter-chains) | 13.6 | 15.1 | 20.5 | 21.9 | 17.5 | 17.7 | yes |
| C with no soft edge that lies on a cycle, which no plan may do | 13.3 | 14.2 | 18.5 | 20.5 | 17.4 | 16.8 | |
| D: all that was kept | 14.5 | 10.4 | 18.4 | 20.4 | 13.6 | 15.5 | |
| D without the marginal cost | 14.6 | 14.8 | 24.1 | 23.5 | 16.2 | 18.6 | |
| D with a final round of 1.3 times the headroom | 13.8 | 13.5 | 21.6 | 21.9 | 15.3 | 17.2 | no |
| D with shorter starts in that round | 12.1 | 10.0 | 18.4 | 19.8 | 13.7 | 14.8 | yes |
| D with quotas postponed from 0.15 s of the bottleneck, not 0.5 s | 11.4 | 10.1 | 17.9 | 19.6 | 13.6 | 14.5 | yes |

Small changes of D moved `mixed` between about 11.5 and 14.5, so differences below 0.7 in its mean are noise.

Better planning of the middle was expected to gain most, and gained nothing: the budget is full there in any order. Time is lost at the two ends, while the first dependencies start and while the last starts finish.

With every estimate at the default of 30 s, C has a mean of 21.1. Scaling the estimates gives 20.5, and the early starts 19.3.
[recorded-durations.md](recorded-durations.md) has the gain from earlier recoveries.

## Round 5: `machine-limits`

At full size the critical paths showed quotas that had been postponed for 1,200 s, ahead of dependents that then took 490 and 650 s. A chain behind a postponed quota is never
timed, so its estimate needs more margin. Priority 0 waited at each edge for an unrelated start to free a machine.

Mean seconds at scale 0.2, seeds 1 to 6, with the generated priorities. The tight bounds are 2,300 and 787 s.

| variant | `serving_seconds` | `priority0_seconds` | kept |
| --- | ---: | ---: | --- |
| Round 4 | 2,479 | 831 | |
| The chain behind a quota counts twice | 2,440 | 831 | yes |
| 4 times; 100 times | 2,442; 2,447 | 830; 833 | no |
| A machine keeps one start for priority 0's services of up to 16 instances | 2,473 | 826 | no |
| The same, up to 100 instances | 2,484 | 800 | yes |

Counting twice moved four other profiles by -1.0% to +1.4%, and 0.1% in the mean. Keeping starts for services of up to 2,000 instances gained nothing more on two seeds.

At full size, on seeds 501 and 502, these changes and the [new broken edges](cycle-breaking.md#fan-in-and-exchanges) took `machine-limits` from 2,639 and 2,488 s to 2,554 and 2,451, and its priority 0 from 907 and 965 s to 892 and 947.
Priority 0 of `mixed` went from 906 and 1,040 s to 822 and 1,027. `leaf-power` changed by +0.2% and -1.1%, and `deep-graph` not at all.

## Priority 0 in a real drill

At `--speed 40`, priority 0 was ready at 475 s, against 422 s for `baseline` and 419 s simulated. The order was not the cause. The history shows 1 to 2 s of real time from each machine's registration to its first
start, and up to 1 s more for 15 or so machines to register. A rebooted machine waits until all others have been heard since. In `baseline` an agent answered every new index at once; now an idle one
reports it with a heartbeat, once a second. The difference is 57 s at `--speed 40` and 17 s at `--speed 8`.

`--direct-streams` and `--follow-all-services` gave 474 and 473 s. Ten times the heartbeats gave 455 to 459 s, so they explain only a third with certainty; the rest was not isolated.
The first release left it at that, since a real recovery pays about 2 s. [A poll](first-grants.md) has since removed the wait.

## Shortages

The sequence of reservations took whole services, so the last priority that fitted lost services that `min_ready` alone would have saved. Some priority 1 instances were also left out, for two reasons.
Their surge relied on the reservations of dark machines, which the ledger still charges from before the outage. And lower priorities counted on the pending reservations of
priority 1 as headroom for a start on a dark machine, so that priority 1 had to wait for it. Finally, the order that is fastest to serving starts costly instances last, whatever their priority, when almost no headroom is left.

`power-shortage` at scale 0.025 (450 services), seeds 1 to 4:

| variant | unserved services | priority 1 left out | 99% of the started priority 1 ready, s | the last of them, s |
| --- | --- | --- | --- | --- |
| Before | 153 to 218 | 9, 0, 0, 10 | 2,780 to 4,696 | 3,180 to 12,058 |
| + `min_ready`, then quotas, then the rest | 87 to 120 | 7, 0, 0, 10 | | |
| + no surge relies on a dark machine's reservation | 87 to 121 | 6, 0, 0, 0 | 2,586 to 4,523 | 3,597 to 11,459 |
| + starts in the order of priority | 87 to 120 | none | 1,565 to 2,191 | 2,445 to 3,180 |

The rule for the second reason came last, and was not measured alone. Dark machines keep thousands of reservations open, and walking them took 45% of a full-size run's CPU time; summing them by block was not enough.
Remembering the last refused request took seed 301 from 186 s to 72 s, and changed no count of seeds 501 and 502.
At full size, seeds 201 and 202 now leave 4,021 and 3,590 services unserved instead of about 7,000, and no instance of priority 1.

## Round 6: the distance that remains

**Problem.** The aim was to remove 40% of the first release's distance to the tight bound, also in four new profiles. [It was missed](../docs/performance.md#start-order).

Mean simulated seconds at scale 0.1, seeds 1 to 3, with uniform priorities. The switches and `benchmarks/tuning` are in commit 6534f94.
The runs used several 8-core virtual machines only to run many independent simulations at once.

| variant | mixed | site | steady | leaf | long-chain | disk-domains | late-dependency | geometric mean | kept |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| The tight bound | 1,720 | 2,916 | 2,241 | 2,616 | 2,870 | 1,633 | 2,391 | 2,289 | |
| `eager` | 2,870 | 3,866 | 3,944 | 5,603 | 4,073 | 2,811 | 3,713 | 3,750 | |
| Before this round | 2,079 | 3,199 | 2,699 | 3,290 | 3,248 | 2,069 | 3,165 | 2,772 | |
| The bottleneck has all domains from 0.6 of the slowest, not 0.8 | 2,079 | 3,199 | 2,699 | 3,142 | 3,248 | 2,069 | 3,165 | 2,753 | yes |
| From 0.4 | 2,079 | 3,199 | 2,699 | 3,142 | 3,248 | 2,113 | 3,165 | 2,762 | no |
| E: a quota with slack starts outside the bottleneck's domains | 2,083 | 3,198 | 2,702 | 3,341 | 3,250 | 2,142 | 3,165 | 2,793 | no |
| E + a margin of 3% in such a quota | 2,104 | 3,207 | 2,713 | 3,322 | 3,245 | 2,144 | 3,169 | 2,797 | no |
| Small quotas are postponed too | 2,089 | 3,193 | 2,697 | 3,287 | 3,245 | 2,066 | 3,163 | 2,771 | no |
| Power stays idle where a steady draw costs more than its later start | 2,079 | 3,198 | 2,695 | 3,602 | 3,262 | 2,096 | 3,107 | 2,807 | no |
| The same from 1.3 times the cost, and for quotas too | 2,079 | 3,194 | 2,686 | 3,519 | 3,249 | 2,086 | 3,043 | 2,784 | no |
| A service on the critical path starts all its instances at once | 2,087 | 3,197 | 2,699 | 3,291 | 3,256 | 2,074 | 3,173 | 2,776 | no |
| The last 0.9% waits while any gate is closed | 2,079 | 3,199 | 2,699 | 3,290 | 3,248 | 2,071 | 3,165 | 2,772 | no |
| A slack factor of 2.2 | 2,096 | 3,216 | 2,741 | 3,304 | 3,258 | 2,092 | 3,178 | 2,792 | no |
| A slack factor of 1.2, and chains count 1.3 times | 2,067 | 3,196 | 2,691 | 3,288 | 3,228 | 2,059 | 3,156 | 2,762 | no: 1% worse in `machine-limits` |

Two guesses about the distance were wrong.

- **The bound's knowledge of each duration.** With equal durations within each service, the distance is still 19% instead of 21%.
- **The dependencies.** With no edge at all it is 22%, and [a bound that prices the edges](tight-bound.md#tightening) gained 0.4%.

With neither, four profiles were 17.2% above the bound (seeds 1 and 2). An empty ledger, which charges no dark machine, took that to 15.1%. Postponing small quotas took it to 14.0%, and ignoring `complete_seconds` to 13.4%.
Half of the rest was `leaf-power`, then still with too few domains in its bottleneck. In every timeline that was printed, the budgets were full from the first wait until serving.
So no single cause remains. The bound also pools the headroom of separate domains, and lets the very last starts end exactly at the deadline; how much of the distance any order could remove is not known.

## Round 7: `complete_seconds`

**Problem.** Serving needs only 99% of the instances, and the order used that. At full size, the last instance was ready 21% later than under `critical-path` in `leaf-power` and `dependent-limits` (seed 1).

Mean simulated seconds at full size, seeds 1 to 6. Every variant starts the longest of the last 0.9% first once nothing else is left; at scale 0.3 that alone took `leaf-power` from 5,580 to 5,319 s, and cost 3 s of serving.
The switches for machines are in commit b1a047a.

| profile | variant | serving | complete | kept |
| --- | --- | ---: | ---: | --- |
| `leaf-power` | `critical-path` | 5,086 | 5,475 | |
| | In choosing the last 0.9%, a second of completion counts 0.15 | 3,008 | 5,670 | no |
| | 0.2, which was still 12% behind with one seed | 3,039 | 5,493 | no |
| | 0.25 | 3,122 | 5,086 | at first |
| `dependent-limits` | `critical-path` | 3,065 | 3,769 | |
| | The last 0.9% has no start above 1/15 of the bottleneck's time | 2,890 | 4,198 | no |
| | 1/25 | 2,919 | 3,814 | yes |
| | 1/40 | 2,950 | 3,670 | no |
| `machine-limits` | `critical-path` | 3,257 | 4,461 | |
| | Shortest first, with a last 0.9% | 2,605 | 5,006 | no |
| | Without it | 2,587 | 4,950 | yes |
| | + a start goes early if 12 times its duration would be late | 2,659 | 4,744 | no |
| | Longest first | 2,828 | 4,373 | no |

Applying 0.25 and 1/25 everywhere was a mistake, which seeds 1401 and 1402 showed: `steady-draw` served 4% later than in the first release, and completed 12% and 20% *ahead* of every reference policy.
So budgets keep 1/15, and the weight is now the least with which the last 0.9% takes at most 0.3 of the bottleneck's time. With seeds 1 to 4, 0.4 served 2% sooner in `leaf-power` but completed up to 18% behind.
A least weight of 0 left one `site-power` 15% behind, so it is 0.08.

On seeds 1501 and 1502, rounds 6 and 7 together serve 0.5% later than the first release. `complete_seconds` went from 3.6% behind the best reference policy to 0.4% ahead, in the geometric mean.

## Round 8: is the bound loose, or the order?

The switches, and a tool that prices a finished run with [the bound's prices](tight-bound.md#the-argument), are in commit ea112f2. All figures are simulated seconds with uniform priorities.

**Better estimates gain nothing.** An oracle that knows each service's true mean duration served in 2,673 s against 2,672 (7 profiles, scale 0.1, seeds 1 and 2).
With that oracle and the design below, four profiles gained 1.9% (scale 0.05, seed 1).

**Where the run pays more than the bound.** In `steady-draw` (scale 0.05, seed 1) the run pays 99.4% of the priced capacity, and the bound needs 87.8% at the same deadline. Most of the difference is paid by the first `min_ready` instances,
which the bound may place after their dependents. So power is not idle, and the charges of dark machines are worth at most 0.6 points.

| `steady-draw`, scale 0.05, seed 1 | serving | the price search's estimate of the bound | distance |
| --- | ---: | ---: | ---: |
| Before this round | 2,609 | 2,125 | 22.8% |
| The oracle, the design below without margins, and equal durations within each service | 2,515 | 2,178 | 15.5% |
| The same with no edges | 1,995 | 1,820 | 9.6% |

So about a third of this distance needs knowledge that no scheduler has, and a quarter comes with the edges. Round 6 missed both, because its order could not use them. This suggests a loose bound, but proves none: no optimal schedule was computed.

**Two new designs.** *Cautious paths* add a margin to each start, which is smaller once its service is timed. That makes it safe to postpone small quotas too. *Withholding* leaves power idle where a steady draw would cost
more than it gains. Unlike in round 6, it prices only the work behind closed gates, and applies only to services that lie wholly within the bottleneck, so `leaf-power` no longer loses. Full size, seed 3:

| variant | mixed | site | steady | leaf | long-chain | disk-domains | late-dependency | kept |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| Before this round | 2,020 | 3,312 | 2,806 | 3,201 | 3,000 | 2,251 | 3,424 | |
| F: cautious paths, a weight of 1 on a quota's chain, not 4, a last 0.85%; with withholding | 2,042 | 3,294 | 2,742 | 3,185 | 2,998 | 2,217 | 3,270 | |
| F with all small quotas postponed, and no withholding | 1,995 | 3,275 | 2,733 | 3,123 | 3,078 | 2,198 | 3,401 | |
| F with all small quotas postponed | 1,990 | 3,273 | 2,692 | 3,117 | 3,016 | 2,205 | 3,236 | no: a postponed target lets a `soft_timeout` pass |
| F with only those that no soft edge waits for | 1,991 | 3,280 | 2,705 | 3,139 | 3,013 | 2,202 | 3,246 | yes |
| Small quotas and withholding with the old slack factors | 1,999 | 3,280 | 2,709 | 3,134 | 3,181 | 2,207 | 3,267 | no |

A test then showed that a hung dependency kept a start withheld until the run counted as stalled. Withholding now ends after 30 s without a new start. It also spares quotas that a soft edge waits for.

With an assumed half prepared (scale 0.1, the same 7 profiles, seeds 1 and 2), counting the preparations in the drain time took the geometric mean from 2,170 to 2,148. Leaving the last starts unprepared gave 2,168, but gained 1.4% in two profiles at full size. Both were kept.

The gain of about 2% on the tuning seed mostly made up for the cost of round 7. On [seed 1601](../docs/performance.md#start-order), five profiles still serve 1 to 2% later than in the first release.
**The worst known run:** `benchmarks/lostmachines -seed 3` settled in 2,518 s before this round (commit 10da736), and in 2,851 s after it, against a bound of 2,515 s. Its other nine seeds are within 3.3%, and their mean with it went from 2,530 to 2,565 s.
A postponed small quota on the critical chain is the guess; it was not verified.

## Round 9: an order for each machine

Shortest first is right only for a machine that cannot finish before serving. Each machine now takes the longest start that it has time for, beside all shorter ones. Mean seconds of `machine-limits` at full size, seeds 1 to 4:

| variant | serving | complete | kept |
| --- | ---: | ---: | --- |
| `critical-path` | 3,312 | 4,664 | |
| Before this round | 2,623 | 5,354 | |
| No quota is postponed | 2,634 | 5,162 | yes |
| Each machine counts on 0.85 of its time; 0.55; 0.35 | 2,622; 2,591; 2,589 | 5,254; 5,278; 5,310 | 0.6 |
| 0.55, and the most overloaded machines go longest first | 2,597 | 5,378 | no |
| 0.5, and services with many long starts go early, for their stragglers | 2,596 | 5,378 | no |
| 0.5, and no quota is postponed | 2,602 | 5,205 | |
| The kept design, with the hung starts removed from the scenario | 2,606 | 4,556 | |
| `critical-path`, likewise | 3,310 | 4,508 | |

Round 7 blamed the long starts that come last. That was wrong. The last machines are those on which a hung start holds one of two `max_starts`, and the earlier an order happens to launch that instance, the more work is left for the other.
Seed 4 completes at 6,411 s with its hung starts, and 4,217 s without. No order knows which instance will hang; a `start_timeout` is the remedy.
