# One election during the rolling upgrade ended the quorum

- **Found by:** a model testing repairs and upgrades.
- **Symptom:** With one node upgraded from c7effc4, that node won an election. Both others exited at its first entry, and nothing started.
- **Cause:** A leader wrote its own entry version, whatever its followers read.
- **Fix:** Nodes announce the version that they read, and an entry's version selects the rules of the ledger ([mixed builds](../../docs/consensus.md#mixed-builds)).
  Writing version 1 was rejected: the coordinator needs commands that c7effc4 would ignore silently, so the nodes would diverge. A transfer of the leadership was rejected
  because c7effc4 drops that message. Instead an upgraded minority campaigns 1 s late, and steps down once its log has reached a majority.
  It costs that second in each election during an upgrade from c7effc4, and the rules of version 3 wait for the last member.
- **Test:** `TestLeaderWritesTheVersionThatTheMembersRead`, `TestUpgradedMinorityLeavesTheElectionToAnOldBuild`, `TestUpgradedMinorityWithTheLongestLogYieldsToAnOldBuild`; script `repair/07`.
