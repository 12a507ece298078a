# A dependency stopped while a slow unit still used it

- **Found by:** a model testing the units by reading them.
- **Symptom:** At a shutdown, a daemon got SIGTERM after the `stop_timeout` of a dependent unit whose `TimeoutStopSec=` was longer.
- **Cause:** `lumen shutdown` took the end of `systemctl stop` for that of the unit.
- **Fix:** It waits for the unit's stop job. It gives up only if no stop job and no step of its own has run for 2 s, since the job then waits for the shutdown itself.
- **Cost:** Behind a hung unit with `TimeoutStopSec=infinity`, its dependencies run until systemd forces the shutdown.
- **Test:** `TestShutdownReleasesExternalUnitAfterStopJobOfDependent`; script `package/73`.
