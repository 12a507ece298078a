# Restarts of small services kept a late agent from launching a bulk grant

- **Found by:** a model that checked the invariant of the pacing of launches.
- **Symptom:** While an urgent grant was due in each interval, as beside crash loops, a bulk grant was never launched, and kept its power and start limits.
- **Cause:** Urgent grants sort first, and so began every burst. A bulk grant could only begin one.
- **Fix:** If a bulk grant has waited during one burst, the next includes it. The average rate is unchanged.
- **Test:** `TestUrgentLaunchesDelayABulkLaunchForABoundedTime`. Script scheduler/116 checks the rest of the invariant on real processes.
