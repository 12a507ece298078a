# A failover kept a dead machine listed for over 9 s

- **Found by:** a model checking a record of lookups under faults; the documents admitted 22 s.
- **Symptom:** A machine was listed 10.5 s after its power cut.
- **Cause:** A new leader took the start of its term for a sign of life of every confirmed machine.
- **Fix:** The start of a term still restarts the timeout, but only a heartbeat extends the proof of freshness. A relay sends a new leader the last heartbeats of its silent machines too. The bound is 9 s again.
- **Cost:** Lookups wait from 8.5 s after the last heartbeat of a dead machine until the new leader suspends it, 4 s into its term. If its relay died too, they wait from 4.5 s after the last proof of the old leader. By calculation, that is 0.5 to 1 s after an election of 1 s.
- **Why the simulation missed it:** The checker began its 9 s anew at each term. It no longer does, and the protocol simulation passes under that rule. The stale answers of the storm benchmark count from the scheduled time of a report, not from its commit, and so do not show a breach of the 5 s. The script now measures an exit from its commit too.
- **Test:** `TestNewLeaderProvesNothingBeyondTheLastContactOfAMachine`, `TestNewLeaderGetsTheLastHeartbeatOfASilentMachine`; script `record/16`.
