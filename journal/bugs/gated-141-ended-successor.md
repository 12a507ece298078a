# A caller that had ended took the instance of a live one

- **Found by:** a model testing the change that caused it; `gated/141`.
- **Symptom:** In standby, a live caller without an identity failed its probe briefly, and was never listed again. `b72c9077` listed it.
- **Cause:** Its instance passed to the latest caller, which had ended without `--exited`, and an instance never returns to an earlier caller.
- **Fix:** While the instance fails, the agent probes the later unidentified callers in turn, and only one that passes takes it. An identified successor needs no probe.
- **Test:** `TestFailingUnidentifiedCallerLosesItsInstanceOnlyToALaterOneThatPassesTheProbe`, `TestReplacedCallerOfAnUnreadyGrantIsForgotten`.
