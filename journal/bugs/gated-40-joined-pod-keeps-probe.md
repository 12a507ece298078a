# A pod that joined a grant kept the probe of another revision

- **Found by:** a model testing recent fixes.
- **Symptom:** After a rollback during a recovery, the healthy pod of a StatefulSet never became ready.
- **Cause:** It joined the never-ready grant of its namesake, whose attempt had selected the probe of the first revision.
- **Fix:** A call of another revision returns the grant. The pod waits for a new one.
- **Test:** `TestRepeatedCallOfAnotherRevisionReturnsTheGrant`; script gated/40.
