# A member was granted alone while the others had not yet reported their stop

- **Found by:** a model testing the fixes of plan changes and the scheduler.
- **Symptom:** After `lumen stop` and `start`, part of scheduler/37 was back. The fix of scheduler/51 had caused this.
- **Cause:** A ready member with a stop order counted toward the quorum.
- **Fix:** That holds only for the instance of another supervisor, which its agent may be unable to stop.
- **Test:** `TestReadyDaemonWithAStopOrderCountsTowardNoQuorum`; script scheduler/53.
