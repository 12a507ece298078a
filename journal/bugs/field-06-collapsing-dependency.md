# A dependency that collapsed under its clients stopped the recovery

- **Found by:** a model starting 40 real clients of a server that takes 4, with `max_dependent_starts: 16`.
- **Symptom:** No client became ready in 300 s, and `status` advised a higher limit.
- **Cause:** The scheduler released starts by declared numbers alone, and never stopped a slow one.
- **Fix:** [Windows](../windows.md).
- **Test:** `TestWindowEndsAnOverload`; field/06.
