# Two processes ran in one data directory after a rollback

- **Found by:** a model testing plan changes.
- **Symptom:** After a port change, a removal and a rollback, the restored instance started beside the removed one.
- **Cause:** Only an instance that the same change removed counted as a predecessor.
- **Fix:** From entry version 3, every added instance that shares a directory with a removed row waits for it, and the change needs `--stop-removed`. Until then the leader refuses it. The agent also delays a launch while another attempt has the directory.
- **Test:** `TestInstanceWaitsForAnEarlierRemovalInItsDirectory`, `TestTakeoverThatVersion2WouldNotHoldIsRefused`, `TestLaunchWaitsForAnotherAttemptInItsDirectory`; plans/02.
