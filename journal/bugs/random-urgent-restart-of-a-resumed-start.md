# A start of priority 0 was restarted just before it was ready

- **Found by:** a model's random regions with undeclared dependencies, before any release.
- **Symptom:** A start of 100 s that had waited 20 s for a dependency was ready after 203 s, and after 121 s without inference (simulated).
- **Cause:** Priority 0 is restarted at once because that loses little work. But the edge was stored only when the start was late, 80 s after it had resumed.
- **Fix:** The immediate restart applies for half of the usual duration after the dependency has become ready. A start that does hang after a short wait is now restarted up to a whole start later.
- **Test:** `TestResumedStartOfPriority0IsNotRestarted`.
