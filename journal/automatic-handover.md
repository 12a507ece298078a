# Opening gates within the budgets

## Problem

The handover waited for a person, and then opened every gate in one entry. The normal scheduler then started all that was missing. A rack that rebooted in standby
started all its instances with no budget, which is the surge that Lumen exists to prevent.

## Recovering one domain

Only the chosen option was built. The others failed on paper.

| option | flaw |
| --- | --- |
| Arm the whole region when a domain loses power, and hand over again | An armed ledger begins no downtime, so an instance retired meanwhile is not held. A rack that was off for a minute is all held, so the region may never serve and its gates never open. |
| Stay in standby, and let Lumen own the rebooted machines | A rack with over 5% of the instances counts as a drain, and is not held. Lumen would start a primary that the living scheduler has failed over. |
| Only open gates in turn | One machine is the smallest step, and dependencies are ignored. A budget of 10 starts never admits a machine with 52 pods. |
| **Open gates in turn, and grant gated instances behind closed ones** | Chosen. A caller proves that nothing retired is started, so the holds need no change. |

A rebooted machine already took grants for gated instances in an armed region. So agents and their protocol did not change, and the same opening serves the handover.

## Ending the charge of an open gate

| option | flaw |
| --- | --- |
| Only on evidence, as for a grant | A retired or moved instance never gives any. Its surge would stay charged, and later gates would never open. |
| One timer for each machine | The slowest of 52 instances sets it, and a tight rack admits only a few machines at once. |
| **For each instance: its probe and warmup, or else the time at which a start is overdue** | Chosen. It is the only charge that a timer ends, so the manual excludes a slower start from P2. |

The ledger stores one sum for each machine, and the leader only lowers it. Every node keeps the list of starts in memory. One that restored a snapshot lacks it, and
keeps the whole sum for the longest timeout of the plan.

A gate that does not fit stays closed. Opening it alone, once nothing else starts, would end every wait, but by exceeding a breaker's rating.

## When to hand over

`lumen handover` requires that no start is in progress. With 2.1M instances, one restart a month each is 0.8 starts a second, so that would never hold. A share of ready
instances fails too, since a plan that is a day old has 5% that nothing calls for. The timer therefore restarts while the ready count still grows by 0.1%.

Entering standby first and opening gates afterwards lets the holds begin with the first open gate. Its price is that nothing restarts a daemon behind a gate that is still closed.
So the handover does not begin unless every gate can open.

## Results

Simulated, on an 8-core virtual machine: `go test ./internal/rehearsal/simulation/protocolsim -run 'TestSeeds$' -first-seed 25000000 -seed-count 5000`. All seeds pass, in
148 simulated hours with 3,081 automatic handovers, 4,724 grants in standby and 3,178 gates opened after a reboot. Each of 23 deliberate bugs fails its explicit test.
The 19 that are meant for the simulation also fail within its first 666 seeds. The time of a handover at full size has not been measured.

## Wrong guesses

- The rule `gate_budget` first counted an opening twice when a restarted node replayed its log. It also took ended replacements for declared instances.
- A machine with only gated services never runs `lumen gate`, so it still counted as newly rebooted after its recovery. The region handed itself over and armed itself in the
  next entry, for ever (9 of the first 1,680 seeds, such as 25000318). Every Kubernetes region would have done so after its second outage. Only a boot after the handover counts now.
- In seed 25001597 a heartbeat arrived seconds after its machine had lost power. The leader took that machine for one that sends and cannot receive, and let the watermark pass it.
  Had half of the region been in that state, a gate would have opened in an outage, with or without `handover_after`. A gate now also needs over half of the machines to be heard.
  The simulation's check forbade any such machine, which no leader can tell from a live one. It now forbids that one is heard, and that they complete a half.
- A gate could first open beside a running preparation, whose instance the normal scheduler would then start at once.
