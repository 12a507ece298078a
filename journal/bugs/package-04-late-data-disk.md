# A late data disk skipped the daemons and opened the gate

- **Found by:** a model testing the Debian package under systemd.
- **Symptom:** A node or an agent never started in that boot, and the normal scheduler started during the recovery.
- **Cause:** systemd evaluates a condition once, repeats no job whose mount has failed, and takes a skipped unit for a satisfied requirement.
- **Fix:** `lumen-directory@.service` waits while a disk may provide the directory, and then starts the daemon. The gate follows it.
- **Test:** `TestShippedFilesKeepTheirSettings`; scripts `package/04` and `package/05`.
