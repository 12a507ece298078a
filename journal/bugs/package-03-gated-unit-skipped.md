# A gated unit was skipped for good

- **Found by:** a model testing the Debian package under systemd.
- **Symptom:** A unit whose dependency provides its user or a directory never started, an `override.conf` restored its timeout, and a private `/run` hid the socket.
- **Cause:** systemd takes a failure to set up `ExecCondition=` for a skip, and applies the sandbox of the file system despite `+`.
- **Fix:** The drop-in ignores a failure of the condition and repeats the call in `ExecStartPre=`, which `Restart=` follows. Its link is named `zz-lumen-wait.conf`. With `--invocation`, the call reaches `/run/lumen` through process 1. A unit with `RootDirectory=` still needs two bind mounts, which the import names.
- **Test:** `TestUnitWaitsOnceItsDirectoryExists`; script `package/03`, and the case `temporary-run` of `package/12`.
