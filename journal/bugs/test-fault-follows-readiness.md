# Two fault tests could inject their fault too late

- **Found by:** a run of the tests at a load of 25.
- **Symptom:** `TestDeadMachineReleasesStartLimit` failed its own precondition: an instance was ready before the power cut.
- **Cause:** The cut raced with a start of 3 s.
- **Fix:** That test and `TestQuorumGroupFinishesAfterMemberExitsInMidStart` hold the starts until the exit is recorded. Their limits and assertions are unchanged.
- **Test:** The same two.
