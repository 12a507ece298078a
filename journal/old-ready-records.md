# Distrusting old ready records cheaply

## Problem

Two rules keep a grant from resting on a record that a power cut has voided. A new leader's grants rest only on machines that it has heard.
A rebooted machine's grants rest only on dependencies that were heard after it registered. Taken literally, each needs the `min_ready`-th newest
heartbeat among a service's machines, which is 2.1M updates a second at full size.

## Options

These were compared by counting operations.

| option | cost | objection |
| --- | --- | --- |
| Exact index per service | 2.1M updates/s, always | Spent even while nothing boots. |
| One watermark, the oldest heartbeat of any confirmed machine, for both rules | one scan of the machines per sweep | A machine that dies with the leader delays every grant by the 4 s timeout. That is the usual way for a leader to die. |
| A roll call with per-service counts for both rules | 2.1M updates per roll call | Machines boot continuously for minutes, so roll calls would never stop. |
| A status `unheard` for failovers, and the watermark for reboots | 2.1M updates per failover, plus the scan while machines boot | A rebooted machine may wait 4 s for an unrelated dead one. |

The last was built. A boot takes minutes, so its 4 s do not matter, and both rules are checks in the state machine.

## Holes found while designing it

- A leader that dies before its first batch commits has suspended nobody. Its followers have had "contact with a leader" all the same. Contact now counts
  only with a leader whose first batch is applied.
- A heartbeat from before a power cut could confirm a suspended machine after the watermark had passed. A confirmation must now reach the watermark.
- A delayed registration could confirm a dead machine. A registration with a new boot ID now leaves the machine suspended until it is heard.
- A machine that can send and not receive would hold the watermark back for ever. Its heartbeats stop counting once its view is a timeout behind.
- Leaders that each last under 4 s would restart every silence timer. Followers keep the timers too, and an unheard machine keeps its first one.

Each has a test in `internal/ledger`, `internal/coordinator` or `internal/server`.
