# A dependency whose machine was silent stayed left out for its blocked dependent

- **Found by:** a sweep of `TestLivenessWithLoweredBudgets`, in region 748106495.
- **Symptom:** After its machine rebooted, a dependency stayed down while its dependent kept starting. The fix of scheduler/47 had missed this case.
- **Cause:** The sequence was rebuilt while the machine was silent. The dependent was not yet blocked and counted as running, so the dependency was left out. The reboot caused no rebuild, since the dependency had not counted as running.
- **Fix:** A sequence that leaves something out is rebuilt when a start that it counts as running is found blocked and can be preempted.
- **Test:** `TestBlockedStartIsPreemptedForADependencyThatWasSilentAtTheRebuild`.
