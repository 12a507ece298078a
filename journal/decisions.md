# What only a person can decide

## Problem

After the replacements, a simulated full-size `lost-machines` region (seed 1) still had 642 services down behind 16 causes. `status` listed 66 blockers by their instances, counted each
service under one cause only, and offered `move`, which loses data, where a lower `min_ready` would have done. It also called a service stalled whose replacement was due in minutes.

## The order of the decisions

The options were compared on paper. Only the last was built.

| option | verdict |
| --- | --- |
| The services that a decision frees alone | Two decisions that together hold 3,000 services each free one, and rank below any small decision. |
| Greedy, by each service's share among its open decisions | It finds such pairs, but the order follows no number on the screen, and it needs a set of decisions for each service. |
| By the services that wait for it; each service is freed by the last decision that it needs | Chosen. A cause ranks above those behind it, and the second column adds up. |

The counts take one pass over the hard edges of the unready services for each 64 decisions. In that region the list took 2 to 15 ms, of 115 to 333 ms for the whole summary (real time, 13 samples on a loaded 32-core machine).

The first draft named a destination in each `move`, from the 1,000 emptiest machines. At full size it found none for the databases at the top of the list, and fell back to moving the whole
machine, with data that nobody needed to give up. `move` now chooses the destination itself, and has `--needed`.

## A lower `min_ready`

| option | verdict |
| --- | --- |
| A plan version | It needs no new protocol. But it must end by itself, and a plan cannot change in the entry in which the first machine returns from the next power cut. |
| A ledger record, which each row of a delta repeats | Chosen. The agent's gate reads it at the same index as the ready records. |

Replacements still aim at the declared value: the operator has said what suffices, not what is desired. With the checker's new rule removed, protocol seeds 1,000,029, 1,000,041 and others report `hard_dependency`,
so the simulation does reach starts that only the control permits.

## Moving a machine

An instance whose replacement runs stays. A move removes its row, the replacement of a removed row leaves discovery, and the service would be down until the moved instance was ready.

The first version judged power by the present draw. In mid-recovery that is at the budget, so it warned of every instance, and searched 200 machines for each: a hall took 55 s on a loaded machine. It now uses the steady draw.
Preparing the change for a full-size region takes 0.7 s for a leaf domain (5,729 instances) and 1.3 s for a hall (230,994), in one real run on a 32-core machine.

## `lumen check`

The model of the single points of failure evaluates 63 losses in one pass, so the random trials reuse it. The advice does not come from the trials: 126 of them miss a service with one instance with a probability of 28%,
and nearly always miss a quorum of three. It uses the binomial risk instead.

The search for a host without the port first read the rows of its instances, which are scattered in memory. A table of ports by machine took a full-size `check` of that profile from 3.5 to 3.6 s to 3.1 to 3.4 s
(real, 3 alternating runs each, `taskset -c 0,1`, AMD EPYC).

`TestLossModelMatchesSimulation` gives `simulate` the same losses, with starts that all succeed. With `-machines 4000`:

| seed | 40 machines at random: `check`, `simulate` | one leaf domain: `check`, `simulate` |
| --- | --- | --- |
| 0 | 1, 1 | 8, 8 |
| 1 | 45, 45 | 125, 125 |
| 2 | 2, 2 | 23, 23 |
