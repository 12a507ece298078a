# Moving agents to other ledger nodes

An agent boots with a list of ledger nodes. After every node has been replaced, or after a recovery on new hosts, that list names
nobody, or nodes that must not be believed.

## How an agent learns the list

| option | verdict |
| --- | --- |
| In the feed | Reaches only agents that still know a live node. It does nothing for a recovery, or for a machine that was off. |
| Agents ask the witness machines | There are at most 15, and a recovery must work when they are gone. |
| Recovered nodes take the old addresses | Not possible when a site is lost. |
| The leader calls the agents | Machine addresses are in the plan, so it covers every case. It costs one listener on each machine. |

Only the last was built, and it needs no message in the feed. A handshake costs 1.4 ms of CPU (tls-handshake.md), so calling 40,000
machines at once would compete with a cold start. Calls are limited to 500 a second, and none is made while the membership is the first.
A full-size round has not been measured.

A list of revoked serial numbers was rejected: a recovery may not know the serial numbers of the lost nodes. IDs only rise, so "at most
the highest ID, and not a member" already says who is removed, and the Raft configuration already carries that through snapshots.

## Where a recovered ledger begins

Adding a margin to the best surviving log fails when no log survives, or only a copy from before an earlier recovery. Each epoch
instead owns a fixed range of indexes, generations and node IDs. The 32-bit generation sets the trade: 41 recoveries of 100 million each.

## Power on machines that have not registered

The surviving log is no bound: it may lack the last waves, and a returned old quorum can grant more. The only bound is every instance
starting at once. With it, two live ledgers stay within a budget: until the new one grants, the old one's account is right, and each
grant of the new one leaves room for anything that the old one can still do.

The price is that dead machines block their domains. A timeout would release a machine that is only cut off, so the release is the
operator's statement that it is off.

## Reading damaged stores

The first reader opened a store as a node does. That moved a damaged store aside and then found no log, so one bad snapshot would lose a
lowered budget that the log beside it held. It also rewrote the evidence. The log is now opened in a temporary copy, and logs and
snapshots are read independently. A log that Pebble cannot open is still lost as a whole.
