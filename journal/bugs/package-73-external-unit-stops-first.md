# The unit of an external dependency stopped before its dependents

- **Found by:** a model testing the units by reading them.
- **Symptom:** At a shutdown, a database unit or container exited while its dependent was saving.
- **Cause:** Only the drop-in of a gated unit started a barrier.
- **Fix:** The barrier orders itself after its unit. The agent starts one for each unit that the `systemctl` calls of an external instance name, and for `docker.service` if a `stop_command` runs `docker`.
- **Test:** `TestParseUnitNames`, `TestShutdownReleasesExternalUnitAfterStopJobOfDependent`; script `package/73`.

Script package/74 runs the whole life cycle of the shipped units on five hosts, and has found no bug.
