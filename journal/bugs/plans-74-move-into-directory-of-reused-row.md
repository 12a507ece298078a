# A move started in the directory of a reused row

- **Found by:** a model testing a fix.
- **Symptom:** `db/0` became ready on the data of a sibling whose row had been reused. A move back to a placement that it had left long before an upgrade got an empty directory.
- **Cause:** The row was the only record of a directory, and agents number the directories by the rows that exist.
- **Fix:** The plan stores the directories of the 128 most recently reused rows, each with the present row of its instance. A move to such a placement adds their rows again, so old agents number them as before, and takes only its own. The row of an instance that moved beside a sibling's directory is not reused, so a manifest finds it. Where the plan lacks a record, the leader asks the destination's agent, and refuses the move unless that finds no data. The flag that says that the earlier versions were traced was written but never decoded; it is now.
- **Cost:** Up to 3 KiB in plan fields that earlier builds ignore, and one request to each destination. Once a record is missing, a move of a service with data to a silent machine, an old agent or copied data needs `--directories-checked`. A record of all directories would grow with every change.
- **Test:** `TestMoveSkipsTheDirectoryOfASiblingWhoseRowWasReused`, `TestOrphanDirectoryReturnsOnlyToItsInstance`, `TestMovesKeepEachDirectoryWithOneInstance`, `TestMoveToAnUntracedRowIsUncertain`, `TestUncertainMoveNeedsAnUnusedDirectory`; scripts plans/73, plans/74, plans/79.
