# One failure of the gate stalled a machine for its boot

- **Found by:** a model testing the Debian package under systemd.
- **Symptom:** After a full disk or a SIGKILL, the normal scheduler never started.
- **Cause:** `lumen gate` exited at its first error, and its failure canceled the jobs behind it.
- **Fix:** It retries its marker. The unit restarts, and then starts the enabled units that require it.
- **Test:** `TestGateOutlastsAFailureToWriteItsMarker`; script `package/06`.
