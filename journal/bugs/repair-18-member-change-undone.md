# A power cut undid a completed `member remove`

- **Found by:** a model testing repair procedures.
- **Symptom:** After a removal in an idle region and a power cut, a majority of the remaining nodes elected no leader, and waited for the removed node.
- **Cause:** The voters are those of the applied configuration, and the commit index is synced only with a later entry or vote.
- **Fix:** The leader appends an empty entry after each change of the members, and the command returns once that is committed. It costs one more commit.
- **Test:** `TestRemovalOfMembersSurvivesAPowerCutOfAnIdleLedger`; repair/18.
