# A service that shrank to one new machine started beside its old processes

- **Found by:** a model testing the operator's tools.
- **Symptom:** A change from `[m1, m2]` to `[m3]` needed no `--stop-removed`, and with it m3 started before either old process had exited. The same change in two steps waited.
- **Cause:** An only instance took over only if the former plan had at most one, too.
- **Fix:** Under entry version 3, an added only instance that may have data waits for every removed one.
- **Cost:** That change needs `--stop-removed`, and the service is unlisted until the old processes have ended or their machines are fenced.
- **Test:** `TestOnlyInstanceWaitsForSeveralFormerOnes`; script plans/102.
