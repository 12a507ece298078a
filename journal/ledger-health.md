# Slow disks, and leaders that are alive but unfit

## The problem

Six faults had one cause: something vouched for state that it had not checked, or waited for a disk on the path of a heartbeat.
The tests are in `internal/rehearsal/drill/faulttest/ledger_health_test.go`, on real processes. For the column "before" they ran on the released
ledger code with the drill's new fault actions, and a timeout of 60 s. The times are from a busy 32-core machine, until a stopped service had started again.

| row | fault | before | now |
| --- | --- | --- | --- |
| A1 | The leader's disk hangs. | No start in 60 s: the relays stayed on the deposed leader. | 0.05 to 0.07 s; the leader hands over after 1 s |
| A2 | The leader is cut off from all machines, or from one domain. | No start in 60 s | 5.0 to 5.3 s, with one transfer |
| A5 | The followers are paused while the leader and a machine die. | The machine was listed, with an age of 41 ms. | Never listed |
| A8 | The leader dies. Syncs of the nodes take 0.8 s; 5 s; of the witnesses 1.5 s. | No leader in 60 s | 6 s; 36 s; 25 s |
| A9 | A hall with 1 of 5 nodes is lost. | No leader in 60 s | 0.04 to 0.08 s |
| A9 | The disks of 3 of 5 witnesses are full or hang; later the leader dies. | The test stops earlier, since `doctor` does not check witnesses. | Replaced; 0.6 to 1.1 s |
| A10 | A bit flips in the only node's write-ahead log. | The node led again. | It names the log, and waits. |
| A10 | The only node's disk is rolled back. | Agents still answered after 60 s. | Lookups wait, and `status` says why. |

## Writing behind the protocol

Longer timeouts were the obvious option, and were rejected without a trial. They would slow every failover. And a Raft loop that blocks for 5 s confirms no
read within the 4.5 s for which a view is fresh, so agents would launch nothing even with a stable leader.

The library's `AsyncStorageWrites` is used, but its append is answered at once from the log in memory. Only votes and acknowledgements wait for the disk,
the node's own included. The wide quorum's rules are unchanged: every vote, grant and acknowledgement that counts is synced, and a candidate counts nothing before its
own vote is. The one new freedom is that a leader may commit without its own disk, through a majority of the others and the witnesses.

An election keeps its timeout of 0.5 to 1 s, and notices extend it:

- A voter that is syncing says so. A witness answers "pending" after 100 ms, from its synced state.
- A candidate whose votes and pending votes would be a wide quorum tells the others to wait, for at most 24 s.
- A node with a sync in progress does not campaign. So a hung node delays nobody, and the fastest disk tends to win.

A witness now repeats a grant to the same nonce, which is the same as delaying the one reply. A round needs only its synced term, so reads pass while a position is being synced.
A witness's write is two syncs (file and directory), which explains the 25 s above. One sync in place would halve that, but a torn write would then cost the witness
its incarnation at a power cut, when it is needed most.

Simulated failover (`BenchmarkFailover`, 5 witnesses, 1,000 runs), as median, 99th percentile and worst: 0.64, 0.95 and 1.84 s before; 0.63, 0.96 and 1.53 s now.

The leader's sync now overlaps the followers'. The real median commit (`BenchmarkCommitLatency`, 3 nodes, 5 witnesses, three alternating runs on an idle 32-core machine)
was 1.03 to 1.48 ms, and is 0.85 to 0.91 ms. With syncs of 5 s on all nodes and witnesses at once, the service started after 91 s when all nodes restarted, and after 106 s
when the leader died, in one run each, with one election and no suspension by timeout.

Wrong guess: that confirmed reads suffice for freshness. Once reads no longer waited for commits, a dead instance stayed in fresh answers while its exit report
waited for the disk. The protocol simulation found that, and proofs are now limited by the reports that are not yet applied.

## Which node leads

| option | verdict |
| --- | --- |
| Step down when no machine is heard | Flaps while a region is dark, and misses the cut of one hall. |
| Hand over when a follower sees relays that search | Flaps if each node reaches another hall, and each trial suspends a hall. |
| Relays probe every node once a second, and the node that hears most leads | Chosen. The count does not depend on who leads, so each transfer is a gain. |

The probes carry no machine state: about 313 small requests a second for each follower of a full region. The first rule, "a follower has been ahead for 2 s", would have
fired during any steady boot, in which a follower can stay slightly ahead. The leader now only has to reach the follower's count of 2 s ago.

A relay counts for its whole group. So a machine that reaches a follower, but neither the leader nor any of its working relays, causes no transfer.

## Contact

A heartbeat's arrival says nothing about when it was sent. A follower now stamps its replies with its own clock, and dates its contact by the stamp that the leader echoes.
A leader's claim to lead is dated by its last confirmed read, in the same way.

## Witnesses

`init` counted nodes and witnesses together, so the hall with the fewest nodes got the most witnesses. Fixing `init` alone would leave existing clusters, and every
replacement, exposed. The leader therefore applies the same limit whenever it chooses. It takes the domains from the plan, so no stored format changed.

A healthy cluster never made a witness write, so a full disk was found only when the witness was needed. Now each rewrites its state every 3 s. The first test killed the leader
as soon as `doctor` passed, and found no leader: the joint set still needed the failed witnesses. `doctor` now counts and lists the outgoing ones.

## The end of the log

Pebble cannot tell damage in its last block from a torn write. A second synced file would double each commit's cost. The watermark is written after each sync and
never synced itself, so it is exact after a crash of the process, and older by the kernel's writeback delay after a power cut.

Agents are the second check. Comparing indexes is not enough, since a ledger that lost entries soon passes the view again. Comparing the first indexes of terms was not
enough either: in the test, the rolled-back node began its term at the same index. An agent now also notices a proof that is newer than its view and ends before it.
A ledger that repeats the term's index, and passes the view before the agent gets any proof, remains undetected.

## What the seeded tests missed

Four rules of the form "nothing counts before its sync" were removed one at a time. The seeded faults caught only the leader's own acknowledgement, because the others need a
crash during one particular write. `TestNoEntryCommitsBeforeItsQuorumHasSynced` and `TestCandidateTakesNoOfficeBeforeItsOwnVoteIsSynced` now catch those three.
