# An external unit that no command named stopped before its dependents

- **Found by:** a model reading the code.
- **Symptom:** At a shutdown, a database that scripts start and stop exited while its dependent was saving.
- **Cause:** The agent knew units only from the `systemctl` calls in the commands.
- **Fix:** It finds the unit in the cgroups of the processes that listen on the instance's ports: for the barrier at the first successful probe, and again at the shutdown.
- **Not fixed:** Nothing links an instance without a port to a unit of another name. UDP ports and a unit with the service's name came later.
- **Cost:** Under systemd, one read of all descriptor tables for each start or adoption of such an instance.
- **Test:** `TestUnitOfAnExternalListenerIsHeldUntilItsShutdownStep`, `TestSelectForeignUnits`; cases `script`, `udp` and `namesake` of package/73. `TestKnownExternalUnitWithoutNameOrPortIsNotHeld` shows the rest.
