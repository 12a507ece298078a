# A shutdown ignores edges to and from gated units

- **Found by:** a model testing the package under systemd.
- **Symptom:** A database exited before its dependent.
- **Cause:** Instances with another supervisor were left out of the order.
- **Fix:** Gated units are ordered against `lumen-shutdown.service`, which stops those with a local dependency. That stop ignores systemd's own order. The unit of an `external` dependency needs `Before=` from its operator.
- **Test:** `TestStopAllFollowsSavedSettingsWithoutPlan`; script `package/09`.
