# Stateless scheduling passes

## Problem

Up to 2M instances wait for a tree of budgets and for start limits that cut across it. A wave must be found in milliseconds, tens of thousands of times.

## Options

These were compared on paper; only the last was built.

| option | objection |
| --- | --- |
| A wait queue per resource | When a leaf and the site bind in turn, each release moves thousands of waiters from one queue to the other. |
| A tournament tree over the domains | Handles the budgets, but a `max_dependent_starts` with 14,000 dependents parks and wakes most of the tree. |
| Walk the eligible services in rank order, with a bit mask of the domains that still have room | A pass costs something even when it finds nothing, so passes are 20 ms apart. |

A stateless pass also cannot lose a wake-up, and a policy is only an order.

## What the first version got wrong

Random regions and the protocol simulation found these, all of them stalls:

- Only a service with no ready instance had its retries demoted, so four crash loops beside one ready instance held a limit of 1 for ever. Demoting
  after three failures was not enough either: the first three attempts of each still came before unrelated first attempts.
- A quorum that had lost a member counted as about to finish, so a higher rank closed the domain against the missing member. Partly started groups now go first.
- A follower's backoff timer for an open grant ended the next backoff early. The run then beat the lower bound, which is how it was noticed.
- A group held capacity that its own dependency needed to restart.

## The cost of blocked tasks

At full size, choosing waves took 15 s of CPU time in a simulated `mixed` recovery, and far more where a leaf budget or a start limit binds: each pass visited thousands of blocked services, and each free start on a machine
resumed all of its 50 instances. Two remedies were not enough. With passes spaced by the number of blocked tasks, and one instance resumed per free start, `leaf-power` still took 41 s, `dependent-limits` 50 s and `machine-limits` 33 s.
Each block of 64 ranks now also keeps a summary of the domains and limits that it waits for. A summary is only a cache that any new candidate discards, so a pass still cannot lose a wake-up.

On `machine-limits`, each pass also retried the starts that exceeded their service's share of a machine. They are now parked until the machine changes. The rest of the profile is flat, so
`lumen simulate` also asks for huge pages. In the alternating runs in which the host withheld no CPU time (one before, two after), eight profiles went from 38 to 59 s to 34 to 56 s,
and `machine-limits` from 52 s to 51 and 55 s. Those runs also added [kept starts](start-order.md#round-5-machine-limits). Huge pages thus gain about 6%, and no gain of the parking was shown.
The other runs differed by up to 40% with the host's load.

## Two stalls

**One hung start under a limit of 2** kept its service from a second for good. Lifting the share after a timeout would let a second hang take the whole limit from a service whose machine boots late.
The share is therefore lifted only for capacity that no unrelated service has yet to use, and only below 3 hung starts.

**A waiting member holds the power that its dead dependency needs.** Reserving for the restart of every dependency would refuse budgets that fit. Stopping the member by a timer could kill a log replay, which Lumen never does unasked.
The stall remains. The result of a rehearsal names the member, and `lumen retry --force` ends it.

## The cost of a full-size simulation

Profiles on a slow 8-core virtual machine, four runs at once, showed four avoidable costs. The changes were not timed alone.

| cost | CPU time | change |
| --- | --- | --- |
| Each late machine made a shortage compare five sequences again | 20 of 69 s at scale 0.6, on a 2-core machine | In the middle of a large shortage the steps are kept. At full size the sequences now take 7 of 96 s. |
| Each change on a machine with an overdue start judged all its instances | 9 of 98 s in `unreliable` | A machine is watched only while something on it can block another instance. |
| A shortage retried its deferred cells | 12 of 96 s | A list beyond 2,000 cells is tried up to five times less often. |
| Each pass visited all 36,000 preparation tasks, and each instance was looked up in a map | 7 of 122 s | A bit set of the tasks with candidates; a flag |

The rest is flat. `deep-graph` has none of these costs, and is still 1.5 times slower than in the first release, in nearly every function. The largest single growth is the sweep over the machines, which has doubled.

## Two stalls that the sweeps after round 9 found

- Region 3164 of the liveness search: a `start_together: all` group waited until the reservations permitted all its members, although every order that fitted started them apart. It now starts as a quorum in that case.
- Protocol seed 20000365: a service had a replacement's slot vacated, and tried again only 15 s later. Two other services took turns in that slot. It now tries in the next round.
