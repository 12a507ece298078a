# Paused relay candidates kept a dead machine listed

- **Found by:** a model checking a record of lookups under faults.
- **Symptom:** A machine was listed 10.1 s after its power cut, in one term.
- **Cause:** The first request of each stream defined the offset between two clocks, so one that had waited in the socket of an idle connection got age 0.
- **Fix:** The offset belongs to the sending process, and outlives its streams. The delay of the very first request between two processes remains unknown; it directly follows a handshake.
- **Why the simulation missed it:** The simulation keeps one stream for the life of a process, and its checker excuses a heartbeat that a pause has held.
- **Test:** `TestFirstHeartbeatOfALaterStreamKeepsItsAge`; script `record/02`.
