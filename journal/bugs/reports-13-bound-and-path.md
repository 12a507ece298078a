# A run beat its bounds, and the critical path did not add up

- **Found by:** a model testing reports.
- **Symptom:** With a fence agent and a late machine; after a hang that ended.
- **Cause:** The earliest gate allowed only for `replace: always`. The path ignored readiness that returns without a start.
- **Fix:** Both are counted.
- **Test:** `TestBoundAllowsAReplacementAfterAnAutomaticFence`, `TestCriticalPathIncludesReadinessThatReturns`; script reports/13.
