# In standby an exec probe never got a new `env`

- **Found by:** a model testing plan changes.
- **Symptom:** A healthy instance was omitted, and then held.
- **Cause:** An observation restarted only if the probe itself changed.
- **Fix:** It also restarts for all that an `exec` probe's command gets.
- **Test:** `TestObservedProbeGetsNewEnvironment`; script `plans/14`.
