# The success of an excused attempt did not excuse the siblings

- **Found by:** a model's random regions with undeclared dependencies, before any release.
- **Symptom:** One of two instances, or the third member of a group, stayed down after its `max_attempts`, so `serving_seconds` was `null`.
- **Cause:** Siblings were excused only if the service still counted as failed after the success. A simulation could also end between that success and their grants.
- **Fix:** The scheduler remembers that the service was due a retry. A run waits for the siblings of an instance that became ready beyond `max_attempts`.
- **Test:** `TestSuccessOfAnExcusedAttemptExcusesTheSibling`.
