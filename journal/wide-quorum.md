# The wide quorum

## Problem

Raft assumes that a node never forgets what it synced. After a power cut a disk may be replaced, restored from an image, or silently lose its
last blocks, and the node cannot tell. The region must also boot with any minority of nodes dead. With a bare majority and at most one old
disk of three at a time, the seeded test lost an acknowledged entry in 58 of 200 seeds.

The starting design was the wide quorum: every node, or a majority of nodes and a majority of witnesses. An earlier abstract model had ruled out
a vote floor collected at each restart (it loses records) and rejoining under a new ID (it can leave no majority at the next power cut). It had not
covered PreVote, snapshots, membership changes, 7 nodes or 5 witnesses.

## Model checking

`model/` covers those; docs/consensus.md lists the searches. It found no fault in the rule, and no rule to drop: each of 11 removals fails. Ten are safety
rules. "A majority before the witnesses" fails the availability property: the witnesses come to wait for an entry that only the leader holds.

- Exhaustive search ends early. Three nodes, two terms, two entries and one rollback are already 1.5M states (13 CPU seconds).
  A witness change needs three entries; that search was stopped unfinished after 170 CPU seconds, so only random runs cover it.
- Membership changes together with an old disk need four nodes, since two voters tolerate none. They are checked only by random runs.
- For large clusters, bitstate search was not tried: depth-first search spends its time on the end of one path. The random runs are instead a loop inside
  one `d_step` of the compiled verifier, about 10,000 runs a second.

## Implementation choices

**Hold replies back, or gate the library's output.** The library's commit index is irrevocable: it panics if a committed entry is overwritten. So
acknowledgements are held back. Holding all of them would deadlock a follower that lags by more than the flow-control window, so the leader instead
lowers each to the wide index, which starts just below its term's first entry. Reads change no state, so there the library's result is held, and heartbeat
replies pass untouched.

**When to ask the witnesses.** Always asking costs five more syncs per entry on machines that are busy starting services. The leader asks after 10 ms,
or at once while a node lags. Simulated, with 0 to 2 ms a message, the median commit rises from 1.8 to 2.8 ms when healthy (the slower follower, not the faster), and
from 2.2 to 4.4 ms with a node down (a second round trip). On real sockets and one shared disk of a 2-core machine, the healthy median stays at 1.0 ms; with a node down it is 1.0 ms with
no witness, 2.2 ms with one and 3.5 ms with five (the worst of three runs; 28 ms with five at a load average above 40). A witness replaces its file, which takes two syncs; an append-only file would take one.

**Fixed or moving witnesses.** With 5 fixed witnesses on machines that are each down with probability 0.5, as in mid-boot, the loss of a node stops the ledger half
of the time. With the first 5 live ones of 15 candidates, that falls to 0.4% (computed, for independent machines, and once the leader has had 3 s to replace them). This
does not help a cold boot with a dead node: that waits for three of the five witnesses in force. The leader changes back to better-ranked candidates,
because otherwise the domain that boots first would keep all five.

**A witness that lost its state** draws a new incarnation and keeps answering. Its replies count only once a joint change has named that incarnation. Replacing a lost witness and replacing a
silent one are then the same code.

**One rule was added.** An empty node, unlike a rolled-back one, knows its condition. If most voters are empty, a unanimous vote also needs the witnesses.
Otherwise two wiped nodes would elect the lagging third and silently drop records. It only forbids elections, so the model omits it.

## What the tests found

- Seed 1654 of the first 3,000 never recovered. A leader of two removed itself and appended one more entry; the other node had not learned of the commit, still needed its
  vote, and was refused for its shorter log. A leader now appends nothing after its own removal.
- Election timeouts in whole ticks of 50 ms split votes. Over 1,000 simulated failovers the 99th percentile was 1.10 s and the worst 2.93 s; with a continuous
  timeout, 0.95 s and 1.84 s.
- A follower echoed the last heartbeat round that it received, not the newest, so reordered heartbeats made a healthy cluster ask its witnesses.
- Pebble reports corruption through a callback, before the read returns. Failing there left the database open and locked while its directory was moved aside.

## The size of each search of the model

| search | cluster | bounds | size |
| --- | --- | --- | --- |
| Exhaustive | 3 nodes, 1 witness | 2 terms, 2 entries, one rollback to any earlier state | 1.5M states |
| Exhaustive | 3 nodes, 1 witness | 3 terms, 2 entries, one wipe | 4.0M states |
| Exhaustive | 3 nodes, 1 witness | 2 terms, 2 entries, one wipe, snapshots | 1.6M states |
| Exhaustive | 3 nodes, 3 witnesses | 2 terms, 1 entry, one rollback | 2.3M states |
| Exhaustive | 3 nodes to 2, 1 witness | 2 terms, 3 entries, no old disk | 0.6M states |
| Randomized | 3, 5 and 7 nodes; 3 to 4, 4 to 3, 5 to 6 and 7 to 6; 1, 3 and 5 witnesses | 14 terms, 14 entries, repeated rollbacks, PreVote, snapshots, one witness change, requests of dead processes | 700,000 runs of 400 steps |
