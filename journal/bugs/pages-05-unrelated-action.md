# The report credited an unrelated action with ending a stall

- **Found by:** a model testing the report and the dashboard.
- **Symptom:** A budget of another rack "ended" a backoff.
- **Cause:** Actions were matched by time only.
- **Fix:** An action must cover the instance, and only some actions can end a backoff.
- **Test:** `TestOnlyAnActionOnTheInstanceEndsItsBackoff`.
