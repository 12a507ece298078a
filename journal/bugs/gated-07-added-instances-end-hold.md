# Instances that never ran counted as a drain

- **Found by:** a model testing gated services and the handover.
- **Symptom:** A plan that added 10 instances ended the hold of a retired primary. So many that were down at the handover prevented one.
- **Cause:** The first review after a handover or a plan change dated every missing instance to that moment.
- **Fix:** Those downtimes are marked. They count only for each other, so a rack without power is still not held as a whole, and they end no hold.
- **Test:** `TestAddedInstancesEndNoHold`, `TestInstancesThatWereDownAtTheHandoverExcuseNoRetirement`; scripts `gated/07` and `gated/28`.
