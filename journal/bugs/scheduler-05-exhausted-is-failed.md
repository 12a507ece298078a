# An instance with a used `max_attempts` of 1 or 2 did not count as failed

- **Found by:** a model testing the scheduler.
- **Symptom:** Its replacements kept spare slots, and its soft dependents waited the whole `soft_timeout`.
- **Cause:** Only 3 failed attempts counted.
- **Fix:** From entry version 3, `HasFailed` covers both, for slots, working replacements, fences and waivers.
- **Test:** `TestInstanceWithoutAttemptsHasFailed`; script scheduler/05.
