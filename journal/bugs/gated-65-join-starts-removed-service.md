# A repeated call started a removed or refused service

- **Found by:** a model testing gated services across plan changes.
- **Symptom:** A caller crashed before it was ready, and a plan removed or refused its service. Its next call was released although its hard dependency had exited.
- **Cause:** The call joined the open grant, and a service that is not admitted has no dependencies to check.
- **Fix:** Only a declared instance of an admitted service may join. Otherwise the grant is returned.
- **Test:** `TestRepeatedCallDoesNotJoinWhatThePlanNoLongerStarts`; script `gated/65`.
