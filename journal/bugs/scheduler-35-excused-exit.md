# An exit that was later excused lost its power

- **Found by:** a model testing the core.
- **Symptom:** In a shortage, a service exited on its last attempt 3 s before the probe of its dependency failed. A lower priority started in between.
- **Cause:** A used `max_attempts` ended the reservation at once, although the count may be reset for 30 s.
- **Fix:** The reservation lasts until that check has ended.
- **Cost:** Others get that power 30 s later.
- **Test:** `TestLastAttemptKeepsItsReservationWhileItsExitMayBeExcused`; script scheduler/35.
