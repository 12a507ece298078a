# A passing loss of the address blocked a replacement

- **Found by:** a model testing the record of requests.
- **Symptom:** The replacement never started.
- **Cause:** The canceled fetch of its launch fields still counted as in progress.
- **Fix:** The cancellation clears it.
- **Test:** `TestCanceledReplacementFetchIsNotAwaited`; script `record/41`.
