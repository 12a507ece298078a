# Repeated short collapses got no window

- **Found by:** a model's random regions with capacities, before any release.
- **Symptom:** A database collapsed every 70 s, until its dependents had used all attempts (simulated).
- **Cause:** `start_timeout` ended the load of each collapse before the probes had failed for 20 s, and failing probes restart the dependents' clocks.
- **Fix:** If the probes fail again before the dependents have worked, 2 s suffice.
- **Test:** `TestRepeatedShortCollapsesGetAWindow`.
