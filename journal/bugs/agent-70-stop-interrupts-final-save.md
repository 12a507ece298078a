# A stop interrupted the child that saves a daemon's data

- **Found by:** a model testing the fixes for shutdowns and gates.
- **Symptom:** A child that was forked after SIGTERM saved 5 of 20 records, with a `stop_timeout` of 2 min.
- **Cause:** The fix of `agent/17` signaled late forks within 500 ms, and cannot tell such a child from a worker that missed the signal.
- **Fix:** They are signaled only after half of `stop_timeout`. A server that waits for a missed worker now takes that long to stop, and a save in such a child needs a `stop_timeout` of twice its duration. [A later fix](reading-final-save-has-half-the-timeout.md) gives it the whole time.
- **Test:** `TestStopSparesChildThatSavesAfterTheSignal`; scripts `agent/70` and `agent/17`.
