# A recheck withdrew a healthy instance for its `success_duration`

- **Found by:** reading the keys `success_duration` and `initial_delay` beside an agent's restart.
- **Symptom:** After its agent returned from a suspension, an instance that passed every probe was unready for `success_duration`. One that was adopted without a record would wait for `initial_delay` too.
- **Cause:** A recheck cancels the probe in progress, and the sequence of probes counted that as a failure of the instance.
- **Fix:** A probe that the end of its context interrupts changes no progress.
- **Test:** `TestCanceledRoundIsNoFailure`; script `agent/131`.
