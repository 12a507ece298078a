# A run ended as a stall after a straggler had yielded four times

- **Found by:** `TestGeneratedRegionsRecover`, before any release.
- **Symptom:** The run ended with "no progress" 2 minutes into a start of 403 s (simulated).
- **Cause:** Exits after advisory preemptions counted as unplanned, and after more than three of those an instance is taken for a crash loop.
- **Fix:** They do not count for an instance that can start. Its spare time doubles with each, so they are few.
- **Test:** `TestRunOutlastsAStartThatIsPreemptedRepeatedly`.
