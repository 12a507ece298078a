# An upgrade applies a pending probe change

- **Found by:** a model testing upgrades.
- **Symptom:** Healthy instances left discovery.
- **Cause:** A process without a digest was judged by the active plan's probe.
- **Fix:** If the launch fields may have changed since its launch, failures count only after a first success. Such a process stays listed if it hangs before that. External instances are still judged by the active plan.
- **Test:** `TestChangedProbeDoesNotJudgeProcessWithoutDigestUntilItSucceeds`; script `repair/06`.
