# A group reserved the power of its soft dependency

- **Found by:** a model testing the core.
- **Symptom:** Under a tight budget, nothing started until `soft_timeout`.
- **Cause:** The [preference for whole groups](seed-group-split-needlessly.md) chose among orders that ignore soft edges.
- **Fix:** It applies only to orders that follow them.
- **Test:** `TestWholeGroupDoesNotPrecedeItsSoftDependency`; script scheduler/92.
