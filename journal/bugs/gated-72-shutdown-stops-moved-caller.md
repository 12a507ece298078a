# A shutdown ran the stop_command of a caller that had exited

- **Found by:** a model testing the fixes for shutdowns and gates.
- **Symptom:** A drained host asked the scheduler to stop a caller that ran on another machine.
- **Cause:** No exit removed a caller that had passed the open gate.
- **Fix:** `lumen wait --exited` removes it, as part of the fix of [`gated/02`](gated-02-caller-tied-to-one-row.md). A caller that reports no exit stays on record.
- **Test:** `TestShutdownOmitsCallerThatHasExited`; script `gated/72`.
