# Instances start on empty mount points

- **Found by:** a model testing the package under systemd.
- **Symptom:** A store created an empty database in emergency mode.
- **Cause:** A failed `local-fs.target` also satisfies `After=`.
- **Fix:** The agent's unit retries until that target has been active once in the boot. One failed required mount keeps the whole machine out.
- **Test:** `TestSystemdAcceptsUnitsThatLeaveInstancesRunning`; script `package/02`.
