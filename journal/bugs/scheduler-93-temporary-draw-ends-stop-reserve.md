# A preparation or a starting replacement ended the reserve of a stopped instance

- **Found by:** a model testing the core.
- **Symptom:** After an unrelated `lumen apply`, a rival took its watts, and `lumen start` stalled.
- **Cause:** The steady headroom omitted only the surges of declared instances.
- **Fix:** It also omits preparations, and the surges of replacements and removed instances. Only entries of version 3 have such reserves.
- **Test:** `TestPreparationEndsNoStopReserve`, `TestStartOfAReplacementEndsNoStopReserve`; script scheduler/93.
