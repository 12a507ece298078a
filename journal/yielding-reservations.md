# Reservations that yield

## Problem

The sequence, which [the admitted set](admitted-set.md) has since replaced, reserved power for every declared instance. Under a lowered budget it included the high priorities of dark machines, left out live ones, and did not know that the
ledger still charged the dark machines for what it had left out. Live starts then waited for good, or a lower priority took the watts that a higher one needed.

## Options

These were compared on paper, and only the last was built.

| option | why not |
| --- | --- |
| Treat a lost machine as fenced | A database on a late machine, and all behind it, would find the budget full. |
| Keep the needed instances in the sequence | A unit that never finishes keeps its surge from all later units, which are included and still never start. That is the stall without a cause. |
| **Reserve by leaving others out** | The sequence holds only instances that can start. What late services need for `min_ready` lowers the room of later steps, whose surges may borrow it. |

After a machine has yielded, a rebuild first takes out what runs and what lost machines are still charged. Without that, a new order includes instances whose watts others already draw.
A charged instance reserves only its surge, since its reboot returns the rest. The next outage rebuilds again, because what ran has lost its power.

## Wrong guesses

- *Yielding at `replace_after` is enough to keep priorities.* It is too late: the leftovers of the first sequence have by then gone to a lower priority. While machines are silent, a start now also waits if its domain has
  refused a higher priority, or if the charges of silent machines leave too little for one.
- *Each fence may simply trigger a rebuild.* On paper, a rebuild before the last fence skips a large service that does not fit yet, and gives its watts to lower priorities. The yield waits while readings of off keep arriving, and 30 s at most without one.
- *A quarter of the machines and a quarter of the budget cancel out.* They do not test priorities at all. In the generated region everything that can start then fits, so the order was checked at 60% too.
- *Only lost machines leave reservations behind.* A sweep found an instance that had used its `max_attempts` and kept its watts beside those of its replacement. It now has none until its next attempt.

20,000 small random shortages (`-run RandomShortage -lost-power-seeds 20000`) found one more inversion, in the last starts of a sequence, which wait for the surge of a silent machine's instance.
They also found one instance that fitted only after its group had started, so a complete short sequence is rebuilt once.

## Figures

Simulated at full size, with every fourth leaf domain dark and no start that fails:
`go test ./internal/rehearsal/simulation -v -run 'ShortSupply|LateQuarter' -supply-machines 40000 [-supply-percent 60]`. `shared_feed` and `fence_command` gave the same counts, and no violation.

| site's budget | `min_ready` | ready of startable | waiting, by priority 0 to 4 |
| --- | --- | --- | --- |
| 75% | as generated (seed 2) | 341,272 of 341,272 | none |
| 75% | lowered to the live instances (seed 1) | 1,389,638 of 1,389,638 | none |
| 60% | the same | 973,827 of 1,389,638 | 0, 0, 171,969, 147,006, 28,572; priorities 3 and 4 draw nothing |

With the quarter back after 20 minutes, a second cut of the region, and a site budget 2% above the steady draw, all 2,100,000 instances became ready, with either kind of evidence.
That and the rows with 75% ran again at commit `4c571bd` on an 8-core virtual machine, with the same counts.

A rebuild for a replacement or a returning machine used to wait 21 s at full size. It now runs at once, and only the next one waits.
