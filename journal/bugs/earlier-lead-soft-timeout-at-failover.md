# A failover ended a later dependent's `soft_timeout`

- **Found by:** a model testing a simulated full-size recovery.
- **Symptom:** A dependent seemed to skip its wait while the dependency's chain was on time.
- **Cause:** One cause, not confirmed for that run: a gate that is closed until a new leader hears the ready dependencies counted as no progress.
- **Fix:** It counts as progress, bounded by the dependent's own timeout.
- **Test:** `TestFailoverDoesNotEndTheWaitForATimelySoftDependency`.
