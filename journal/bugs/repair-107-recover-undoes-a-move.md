# A recovery from a backup started a moved instance a second time

- **Found by:** a model testing the operator's tools.
- **Symptom:** After `lumen recover` from a backup that lacked a move, the instance started at its former placement too, once that machine was back.
- **Cause:** The agent that ran it held a later plan and did not join, so the ledger knew nothing of that process.
- **Fix:** `lumen recover` reads the later plan from an agent, matches it by UID, and holds as retired each instance with data that it has on another host.
- **Cost:** `lumen explain` describes that hold as a downtime in standby. If no agent with the later plan answers, the bug remains.
- **Test:** `TestInstanceOfALostMoveIsHeld`; script repair/107.
