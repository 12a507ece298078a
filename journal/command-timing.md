# Timing every command

**Problem.** Most commands had been timed on one size or not at all. `benchmarks/commands/time_commands.py` now runs them on three ([table](first-release-figures.md#every-command-and-route)).
The question for more machines was what breaks at 5 times. 200,000 agents fit on no one host, so that size has real ledger nodes and 16 agents. It shows what grows with the plan, and not what grows with the agents.

| finding | change | gain, by itself |
| --- | --- | --- |
| At 5 times a diagnosis took 4 to 7 s, and `status` gave up after 5 s. | A timeout of 20 s, and a copy of the ledger that recounts nothing | `status` answers in 3.4 s. |
| `report` of a recording made three passes in turn. | The audit runs beside the analysis, decoding beside each consumer, and the placements are prefetched (not measured apart). | 15.1 to 20.7 s before, 11.4 to 12.9 s after; a history 11.0 to 11.7 and 9.4 to 10.2 s (3 runs each, side by side on 8 cores, with other commits between). |
| `check` took 28 s at 5 times, and 4 s at full size. | The search for single points of failure runs beside the other checks. | At most 2.8 s, by the profile |
| A plan change left agents large, and kept relay groups waiting. | See [plan changes](plan-changes.md#at-full-size). | |

**`report` gained nothing where it matters most.** Beside a running full-size drill, after one plan change, it took 21 s and 1.9 GiB; an earlier drill without a change had 18.6 s. Each pass decodes every plan, and concurrent passes hold more at once.
A nearly empty recording with two plans takes 4.6 s.

**Huge pages did not help.** The profiles of `check` and `report` are mostly cache misses, so the guess was that the nodes' advice on the heap would carry over. With it `check` at 5 times took 22.8 s instead of 24.8,
with 9 s more system time. At half size, `simulate` took 22.1 s instead of 23.2, and `report` 6.7 instead of 6.6. One run each; it was not kept.

Left as they are:

- `import kubernetes` reads 33 MB/s. The JSON decoder has 42% of that time, and interning machine names 21%.
- `doctor` takes 6.3 s in the drill and 0.2 to 0.4 s with 16 agents. The difference is 40,000 handshakes on one host, which a real region spreads over its relay groups. Its code did not change.
- A revocation reaches 500 agents a second. Delegates, as in [the survey](doctor-survey.md), would need announcements that an agent can verify without the leader's connection.
- `stop region` takes 7 s at 5 times, with every instance idle. It was not profiled.

## Growth of `check` and `verify`

Both took about 10 times as long at 5 times the size. These are CPU seconds from single profiles of `mixed` at that size, on an 8-core virtual machine whose speed varied by half from one minute to the next.
The first profiles shared it with simulations, so they overstate the gains. [The alternated runs](../docs/performance.md#commands-at-5-times-the-size) are the fair comparison.

| cause | change | before | after |
| --- | --- | ---: | ---: |
| Finding the forced soft edges sorted and traversed the whole graph for every 512 services. It took 0.06 s at full size. | Sort once, and batch only the targets of candidates. | 2.6 | 0.1 |
| Single points of failure evaluated every machine. | Evaluate only those with more instances of a service than it can spare. | 3.6 | 0.9 to 1.6 |
| Each machine name was two cache misses in a Go map. | First try: look up 512 names in a short loop, so that the misses overlap (`041746c`). | 5.0 | 4.9 |
| | A table with linear probing, whose slots and names can be prefetched. CSV parsing runs on another core. | 9.0 for all placements | 3.3 to 4.3 |
| The checker missed the cache in about 8 tables for each event. | Decode on another core, and prefetch for 512 events. | 25 | 14, with the prefetch |
| Counting the services behind each cause visited every edge for every 64 causes, and the port check read a service's row for each instance. | Visit only the services that wait, and only the machines that repeat a port. | 3.5 for ports | not measured apart |

The guess that lookups in a Go map would overlap was wrong: the loop gained nothing. The JSON reports of `mixed` and `lost-machines` at both sizes were identical before and after.

By the medians, 5 times the size now takes 6.5 times as long for `check` (8.2 in the first release, which had no loss report), 5.7 for a history (5.7) and 4.9 for a trace (5.7).
So on this host `verify` had not grown as fast as the first table suggested, whose columns came from different hosts.
The cost is memory: peaks rose by 30 to 50% at 5 times. Other changes lie between the two builds, and the cause was not isolated. A history also takes about as much CPU time as before at that size, and a fifth more at full size, so one core gains nothing.

Two terms still grow faster than the region. Restoring soft edges traverses the graph for every 512 candidates: 0.08 s at full size, and 1.0 to 1.5 s at 5 times.
With `lost-machines`, many machines are critical, and their ranking takes 3.6 s at 5 times.
