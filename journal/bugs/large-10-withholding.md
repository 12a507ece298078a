# A large region left power idle for a dependency that could never start

- **Found by:** a model testing cold starts of large regions.
- **Symptom:** An unrelated service stayed below `min_ready` for as long as anything else was starting.
- **Cause:** A service with an open gate counted as on time, although its instances had no attempts left or waited for a failed dependency on their machines.
- **Fix:** It counts only instances that are expected to start and are not blocked on their machines.
- **Test:** `TestServiceBehindAFailedDependencyIsNotOnTime`; script large/10.
