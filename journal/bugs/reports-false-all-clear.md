# A false fence and an empty trace passed

- **Found by:** a model testing reports.
- **Symptom:** P2 `held` and exit status 0 after an alarm; `lumen verify` exited 0 for a header alone.
- **Cause:** The verdict ignored alarms, and a trace has no end record.
- **Fix:** An alarm is a finding, and a trace without rows is refused.
- **Test:** `TestFalseFenceIsAFinding`, `TestTraceWithoutRowsIsRefused`.
