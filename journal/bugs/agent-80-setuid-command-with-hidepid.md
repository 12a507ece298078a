# A set-user-ID command ran hundreds of times under one grant

- **Found by:** a model testing the fixes of the agent and the gates.
- **Symptom:** With `hidepid=2` on /proc, a `oneshot` with `user` and a set-user-ID program was started and killed without end.
- **Cause:** Since the fix of `agent/03`, the wrapper reads /proc/PID/stat to see whether its child has executed. It took a hidden child for one that had not, and repeated the launch.
- **Fix:** A child that has not been reaped and that /proc hides counts as executed.
- **Test:** `TestChildThatProcHidesHasExecuted`; script `agent/80`.
