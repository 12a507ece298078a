# With `user`, an exec probe could not open /dev/stderr

- **Found by:** a model testing the agent.
- **Symptom:** Every probe failed with "Permission denied".
- **Cause:** The probe's pipe belonged to root.
- **Fix:** It is given to the user, as the command's is.
- **Test:** `TestProbeOfOtherUserCanOpenItsOutput`; script `agent/12`.
