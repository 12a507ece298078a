# A plan change during a warmup could end the reserve of a stopped instance

- **Found by:** a model testing the fixes of the scheduler.
- **Symptom:** By reading: a lower priority could then take its watts. No run on real processes showed it.
- **Cause:** The fix of scheduler/50 counted the `start_watts` of a warming instance as steady.
- **Fix:** Every phase that draws `start_watts` counts with its steady draw.
- **Test:** `TestWarmupOfAnotherInstanceEndsNoStopReserve`.
