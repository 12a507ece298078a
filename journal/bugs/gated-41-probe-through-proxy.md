# A unit that was probed through another unit never became ready

- **Found by:** a model testing recent fixes.
- **Symptom:** Every recovery stalled at a unit whose `probe.port` was the `port` of a proxy.
- **Cause:** The port guard failed each probe that a listener in another unit's cgroup answered.
- **Fix:** That rule applies only to a probe of the instance's own `port`. A port conflict of a unit that declares only `probe.port` is not detected.
- **Test:** `TestUnitMayBeProbedThroughAnotherUnit`; script gated/41.
