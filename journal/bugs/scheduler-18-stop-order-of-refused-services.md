# A stop ignored the edges of refused and blocked services

- **Found by:** a model testing the scheduler.
- **Symptom:** A database was stopped under its running dependent.
- **Cause:** The stop read only the edges between admitted services.
- **Fix:** It follows the others too. A hard cycle stops together.
- **Test:** `TestStopFollowsTheEdgesOfRefusedServices`; scripts scheduler/18.
