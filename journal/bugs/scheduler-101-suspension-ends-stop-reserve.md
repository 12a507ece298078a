# A short suspension ended the reserve of a stopped instance

- **Found by:** a model testing the core.
- **Symptom:** The agent of a stopped instance's machine was paused for 12 s. A rival of the same priority took its watts, and `lumen start` stalled.
- **Cause:** The scheduler kept the reserve only on a confirmed machine, and the ledger recorded none for a stop during a suspension.
- **Fix:** The reserve yields with the machine's other reservations, once it is lost or fenced. Only entries of version 3 have such reserves.
- **Test:** `TestStopReserveOutlastsASuspensionButNotAFence`; script scheduler/101.
