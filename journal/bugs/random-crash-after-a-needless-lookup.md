# One crash after a needless lookup held a service for minutes

- **Found by:** a model's random regions with true manifests, before any release.
- **Symptom:** A service that looked up its own dependent and then failed once was retried after over 2 minutes instead of 1 s, on real processes. A simulation ended as a stall before that retry.
- **Cause:** The failure made the pair an observed edge, whose first trial waited for the overdue delay. The stall deadline did not include that wait.
- **Fix:** While the dependency is not progressing, the first two trials wait only for the backoff. Later ones follow within 5 minutes, however long the `start_estimate` is, and the stall deadline covers them.
- **Test:** `TestCrashAfterANeedlessLookupIsRetried`, `TestTrialAfterACrashDoesNotWaitForALongEstimate`.
