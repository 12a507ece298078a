# A cut-off leader suspended healthy machines if others had just died

- **Found by:** the scenario `deaths_beside_partitions` of the promise check, before any release had the bug.
- **Symptom:** The leader lost all machines 0.3 s after one had died. It suspended a healthy one instead of waiting for its successor, and answers omitted that machine.
- **Cause:** [The wait for a transfer](../late-agents.md) required the follower to hear more machines than the leader had within the timeout. At the first timeout that count still held all others,
  including the dead ones, which the follower had dropped. Each death could thus cost one healthy machine.
- **Fix:** The leader does not count the machines behind a stream that has been silent for 2 s. A shorter window for all machines was rejected: late agents would again put a follower ahead at random.
- **Cost:** One more count of the machines every 250 ms.
- **Test:** `TestSuspensionWaitsForATransferAlthoughAnotherMachineHasDied`; script `record/94`.
