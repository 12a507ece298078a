# A starved agent withdrew healthy instances

- **Found by:** reading the feedback paths of an overload.
- **Symptom:** An agent that ran for 0.1 s in every 1.1 s withdrew a healthy instance with `failure_threshold: 1` three times in 30 s.
- **Cause:** A probe's timeout also ran while the agent did not, and won against an answer that had long arrived.
- **Fix:** [Only the instance's own silence fails a probe](../probes.md#the-agents-delay-failed-probes).
- **Cost:** The gRPC probe writes its frames itself.
- **Test:** `TestDelayOfTheProberFailsNoProbe`; script `agent/130`.
