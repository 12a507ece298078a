# An unkillable exec probe ended all supervision

- **Found by:** a model testing the agent.
- **Symptom:** With its disk hung, an instance stayed listed, also after its exit, and its machine stayed suspended.
- **Cause:** The verdict and every later report waited for the exit of a probe in uninterruptible sleep.
- **Fix:** The probe fails at its timeout, and its processes are killed in the background. While one remains, further probes fail without a launch.
- **Test:** `TestUnkillableProbeDelaysNoReport`; script `agent/01`.
