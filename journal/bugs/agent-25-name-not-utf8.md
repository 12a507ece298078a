# A directory name that is not UTF-8 blocked every launch with `user`

- **Found by:** a model testing the agent.
- **Symptom:** Each attempt failed with "invalid argument".
- **Cause:** `io/fs` rejects such paths.
- **Fix:** The walk uses `os.Root` itself.
- **Test:** `TestOwnershipReachesNameThatIsNotUTF8`; script `agent/25`.
