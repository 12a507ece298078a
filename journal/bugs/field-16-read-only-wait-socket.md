# The systemd import refused a read-only mount of the wait socket

- **Found by:** a model testing the import.
- **Symptom:** A unit with `RootDirectory=` and `BindReadOnlyPaths=/run/lumen` was refused, although it starts.
- **Cause:** The check required a writable mount. systemd.exec(5) says that a read-only directory does not keep a program from connecting to a socket in it.
- **Fix:** Either directive suffices. Such a unit cannot write the marker of its release, so each of the drop-in's later calls joins the same grant.
- **Test:** `TestImportRefusesUnitThatTheDropInWouldBlock`; field/16, and package/12 under systemd 252.
