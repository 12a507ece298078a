# In standby an `external` instance kept its old probe

- **Found by:** a model testing gated starts.
- **Symptom:** After its own supervisor restarted it with another health port, it was omitted, and then held.
- **Cause:** The recovery's grant stays open, and kept the probe of its launch.
- **Fix:** Behind an open gate, an unready instance with another supervisor gets the active plan's probe.
- **Test:** `TestUnreadyExternalInstanceGetsPlanProbeBehindOpenGate`; script `gated/17`.
