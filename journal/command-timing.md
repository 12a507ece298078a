# Timing every command

**Problem.** Most commands had been timed on one size or not at all. `benchmarks/commands/time_commands.py` now runs them on three ([table](../docs/performance.md#every-command-and-route)).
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

- `check` at 5 times spends 7.5 of 30 s looking up names, in a map that outgrows the cache, and 6.4 s on single points of failure, whose batches each visit every service.
- `import kubernetes` reads 33 MB/s. The JSON decoder has 42% of that time, and interning machine names 21%.
- `doctor` takes 6.3 s in the drill and 0.2 to 0.4 s with 16 agents. The difference is 40,000 handshakes on one host, which a real region spreads over its relay groups. Its code did not change.
- A revocation reaches 500 agents a second. Delegates, as in [the survey](doctor-survey.md), would need announcements that an agent can verify without the leader's connection.
- `stop region` takes 7 s at 5 times, with every instance idle. It was not profiled.
