# A new placement lost its reservation while its predecessor exited

- **Found by:** a model testing the fixes of the scheduler.
- **Symptom:** After one `lumen apply`, a service of priority 4 took the room of one of priority 0, which stayed down. The fix of scheduler/06 had caused this.
- **Cause:** Every hold counted as one that needs an operator, also the wait for a predecessor.
- **Fix:** That wait keeps the reservation.
- **Test:** `TestWaitForAPredecessorKeepsTheReservation`; script scheduler/80.
