# A plan change during a warmup ended the reserve of a stopped instance

- **Found by:** a model testing the fixes of the scheduler.
- **Symptom:** A rival took its watts, and `lumen start` stalled.
- **Cause:** The fix of scheduler/50 counted the `start_watts` of a warming instance as steady.
- **Fix:** Every phase that draws `start_watts` counts with its steady draw.
- **Test:** `TestWarmupOfAnotherInstanceEndsNoStopReserve`; script scheduler/52.
