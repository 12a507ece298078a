# The late return of a grant erased an observation

- **Found by:** a model testing new protocol seeds.
- **Symptom:** In protocol seed 25,921,193, an answer in standby was empty although the agent had reported an instance running. It was not shown on real processes.
- **Cause:** A restarted agent's check of a grant without a record ended after the first probe, and its result replaced that of the probe.
- **Fix:** The agent ignores the return of a grant that an observation has closed.
- **Test:** `TestLateReturnOfAGrantKeepsTheObservation`. Seeds 10,171,172 and 10,421,126 failed because the simulation did not know that a completed `oneshot` stays completed after a port change; it now asks the checker.
