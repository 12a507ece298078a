# Controls as ledger state

An operator's command must survive a failover, take effect once, and never break a promise. A stop must also never reach a later boot.

## What a stop is

| option | why not |
| --- | --- |
| A list of orders, each with a target and an index | Every check of a grant would search it, and `start` of a part of an order needs exceptions. |
| The leader sequences the stop in its memory | A failover would lose the order. |
| **Two bits in each instance's record** | Chosen. The record had a spare byte, and a reboot already resets it, so "never a later boot" needs no code. |

Only the last was built. The ledger itself advances the order, in one pass over the edges, whenever a service's last held grant closes.

The first idea was to wait only for dependents on confirmed machines. A leader that takes office cold suspends every machine, which would have
signaled the whole region at once. A silent machine therefore counts until it is absent, after 30 s.

A region-wide stop first went through the general update of a record, machine by machine. At full size that took 19 s for a stop and 5.2 s for a
handover. Visiting instances in memory order and updating only the affected counters gave 1.9 s and 0.1 s. Both are single runs of
`BenchmarkRegionWideControls` in wall time, on a 2-core machine with a load average of 20 to 50; a profile of the second shows 0.5 s of CPU time
for the stop, two thirds of it for the description of its effect.

## Pause survives a power cut

A stop ends with the boot because it is the usual prelude to a planned cut. A pause is the opposite: the likeliest reason for one is unstable
power, and then the next cut is just when it must hold. The price is that a forgotten pause blocks a cold start, so `status` and `doctor` report it,
and a handover refuses it.

## Fence

A fence names a ledger index, not a registration number, so that one command can cover a domain. It replaces the registration by one that belongs
to no agent. Delayed reports then fail the existing compare-and-swap, and an agent that still runs registers again with its inventory. Holding its instances
until `lumen start` was considered; stopping them and granting them again needs no second command at night.

## Checks

900 simulated seeds with controls and handovers passed on their first run, so the mutations in `internal/simulation/mutation` are the evidence that
those seeds can fail.
Each of the five fails its unit test, and four fail within the first 101 seeds. `gate_before_watermark` survived 500 seeds; the runner's default of 2,000 has not been tried.

## Controls that stay lost

These were examined on paper, and not built.

**Fences, `stay-off`, waivers, a lowered `min_ready` and raised budgets after `lumen recover`.** Each permits a start, so it may be carried only if the source is the ledger's last state. Carrying them was tried, and caused a duplicate (`repair/71`).

| evidence that the source is current | flaw |
| --- | --- |
| The highest index that the agents hold | They keep it in memory, so after the outage that calls for a recovery there is none. Syncing it on every machine costs a write for each entry. |
| A fenced machine does not answer the survey | It may have returned after the backup, and be cut off now. That is what a fence attests, and silence does not. |
| The operator passes a flag | That is the same attestation as repeating the commands, without looking at each. |

A stop only restricts, so it needs no such proof. That of a removed instance is carried, since it cannot be repeated.

**`ledger/100`: a boot that first registers after a stop and an outage.** The ledger must know whether that boot preceded the stop. The agent could report its uptime, and one below the ledger time since the stop proves a later boot.
But ledger time stands still while all nodes are down, so a higher uptime proves nothing: after a planned outage of an hour, every machine's uptime exceeds the few seconds that the ledger has counted. Keeping the stop then would end the unattended start (P6).
Only a clock that runs through the outage can order the two, and Lumen trusts none. The case needs both a late agent and an outage of half of the other machines.
