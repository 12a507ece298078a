# The leader panicked after a plan change in a stalled recovery

- **Found by:** a model testing the scheduler.
- **Symptom:** `lumen apply` ended the leader while a start was overdue and had lost its dependency.
- **Cause:** The new scheduler searched for preemptions before its first pass had computed the sole users.
- **Fix:** They are computed at their first use.
- **Test:** `TestPreemptionSearchMayPrecedeTheFirstPassOfAPlan`; scripts scheduler/19.
