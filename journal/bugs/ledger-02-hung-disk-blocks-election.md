# A follower with a hung disk blocked an election for 24 s

- **Found by:** a model testing the ledger and consensus.
- **Symptom:** After a restart of the leader, two healthy nodes had no leader for 24 s.
- **Cause:** The candidate waited for the vote that the hung node said it was syncing, and never asked the healthy node again.
- **Fix:** A campaign that waits repeats its vote requests at each tick, and a node announces no vote once its write has taken 12 s. A node still answers only once per term.
- **Test:** `TestHungFollowerDelaysNoElectionAfterARestartOfTheLeader`; ledger/02.
