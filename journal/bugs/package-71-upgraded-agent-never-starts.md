# An upgraded agent never started after a mount had been stopped

- **Found by:** a model testing the fixes for shutdowns and gates.
- **Symptom:** `ExecStartPre=` failed every second, and the machine's instances left discovery.
- **Cause:** The fix of `package/02` needed an active `local-fs.target`, or a marker that the former unit never wrote.
- **Fix:** The unit asks systemd whether the target has been active in this boot. The marker is gone.
- **Test:** `TestSystemdAcceptsUnitsThatLeaveInstancesRunning`; scripts `package/71` and `package/02`.
