# A gated unit with RootDirectory= never started

- **Found by:** a model testing the Debian package under systemd.
- **Symptom:** The unit failed, also in standby.
- **Cause:** The prefix `+` does not lift the root directory, so the drop-in found neither `lumend` nor the socket.
- **Fix:** The import refuses such a unit until it has the two bind mounts that the error names. The drop-in cannot add them: they would give every gated unit a mount namespace.
- **Test:** `TestImportRefusesUnitThatTheDropInWouldBlock`; script `package/12`.
