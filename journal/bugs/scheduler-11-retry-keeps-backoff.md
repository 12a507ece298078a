# `lumen retry` kept the backoff of a replacement

- **Found by:** a model testing the scheduler.
- **Symptom:** The replacement started up to a minute later.
- **Cause:** The backoff was never cleared.
- **Fix:** It ends when the failures are reset.
- **Test:** `TestRetryClearsTheBackoffOfAReplacement`; script scheduler/11.
