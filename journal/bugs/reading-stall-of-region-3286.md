# Region 3,286 of the liveness search stalls

- **Found by:** a model testing the scheduler.
- **Symptom:** `s0/1` never starts again after a power cut of its domain.
- **Cause:** The other domain has no fault in this region. The machine of `s0/1` is off for 28.9 s and boots for 24.5 s, which exceeds the `replace_after` of 44.5 s: the generator allows for only one of the two delays. Its reservation goes to the `min_ready` of an equal priority 4 s before it returns, as LP7 requires.
- **Fix:** None is possible within the promises. Until then the run equals one in which the machine is dead, and nothing is stopped for a machine that returns.
- **Test:** `TestKnownStallWithAFaultInAnotherDomain`, and `TestKnownStallOfAMachineThatReturnsAfterReplaceAfter` with both runs.
