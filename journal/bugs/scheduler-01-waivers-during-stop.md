# A long stop waived all soft edges

- **Found by:** a model testing the scheduler.
- **Symptom:** The next cold start ignored them.
- **Cause:** Held instances ran the timers, and no recovery ended a waiver.
- **Fix:** Held instances run no timer, and a recovery ends the earlier waivers and timers.
- **Test:** `TestSoftTimeoutDoesNotRunDuringAStop`; scripts scheduler/01.
