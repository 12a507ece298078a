# A release or a lowered `min_ready` during a plan change had no effect

- **Found by:** a model that read the admitted set.
- **Symptom:** Instances stayed left out after `lumen stop --release` of a stopped service, or after a lowering of `min_ready`, if the control arrived while the next scheduler was being built.
- **Cause:** The comparison of the copied state with the present one covered neither, and the admitted set follows only the changes that it is told of.
- **Fix:** `compareRecords` reports both, and `AdoptState` passes them on.
- **Test:** `TestNewSchedulerFollowsTheControlsThatItHasMissed`.
