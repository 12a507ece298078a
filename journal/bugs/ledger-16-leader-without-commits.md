# A leader whose entries did not arrive kept its office

- **Found by:** a model testing the ledger and consensus.
- **Symptom:** When its large packets were dropped, nothing was committed, and `lumen status` named no problem.
- **Cause:** Only heartbeat rounds were used to judge a leadership.
- **Fix:** The leader tracks the acknowledgements of each voter. After 13 s without a quorum of them it names the nodes, and steps down if the others can replace it. It then waits 4 s before it campaigns. One entry that takes 13 s to send now costs an election, so the limit doubles.
- **Test:** `TestLeaderWhoseEntriesDoNotArriveStepsDown`, `TestStalledLeaderThatNobodyCanReplaceNamesTheWait`; ledger/16.
