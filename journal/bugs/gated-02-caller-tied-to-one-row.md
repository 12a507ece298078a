# Healthy pods were never ready in standby

- **Found by:** a model testing gated services and the handover.
- **Symptom:** A pod that called before its plan, during a restart of the agent, or in a rollout stayed unready, and the next partial recovery stalled.
- **Cause:** A caller was tied to one row when it called, or else forgotten.
- **Fix:** The agent keeps callers by service and ID, matches them after each change, and probes the spare ones while a row fails. A call is stored for an absent agent, for which the policy mounts the directory writable.
- **Test:** `TestCallerThatPrecedesThePlanGetsItsInstance`, `TestFailingInstancePassesToACallerThatIsReady`, `TestScaleDownGivesTheRemainingInstanceTheRemainingPod`; scripts `gated/02`, `gated/03`, `gated/67` and `connectors/18`.
