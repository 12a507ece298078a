# The start that a machine keeps for priority 0 starved all others

- **Found by:** a model testing cold starts of large regions.
- **Symptom:** Beside two broken services of priority 0, nothing else started on a machine with `max_starts: 2`.
- **Cause:** The free start was kept for an instance in its backoff, after any number of failures.
- **Fix:** None is kept for an instance with a failed attempt or a hold, or beside a failing start.
- **Test:** `TestMachineKeepsNoStartForFailingServices`; script large/05.
