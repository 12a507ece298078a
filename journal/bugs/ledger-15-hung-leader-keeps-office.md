# A leader with a hung disk kept its office

- **Found by:** a model testing the ledger and consensus.
- **Symptom:** It never transferred with `--direct-streams`, and the ledger stopped if a follower needed its snapshot.
- **Cause:** A transfer required that the others already commit, and that the successor hear as many machines.
- **Fix:** After a write of 12 s it transfers whenever the others form a wide quorum, even to a node that hears fewer machines.
- **Test:** `TestHungLeaderTransfersToAFollowerThatHearsNoMachine`; ledger/15.
