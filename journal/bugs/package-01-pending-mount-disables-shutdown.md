# A pending mount disables the orderly shutdown

- **Found by:** a model testing the package under systemd.
- **Symptom:** A file system was unmounted under a running instance.
- **Cause:** The start of `lumen-shutdown.service` waited for every mount, so its `ExecStop=` never ran.
- **Fix:** The agent's unit starts it out of order.
- **Test:** `TestSystemdAcceptsUnitsThatLeaveInstancesRunning`; script `package/01`.
