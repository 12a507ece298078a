# The gate opened when a disk without a mount unit failed

- **Found by:** a model testing the units by reading them.
- **Symptom:** After a failure of a service such as `zfs-mount.service`, the normal scheduler started during the recovery.
- **Cause:** Such a host looked the same as one that has no data directory.
- **Fix:** `await-directory` records the file system of each directory in `/etc/lumen`, and waits while that is not mounted.
- **Cost:** An operator who removes the disk for good must delete the record, as the unit's log says. A read-only `/etc` gets none.
- **Test:** The script `package/05`, case `no-mount-unit`, and `TestDirectoryIsAwaitedWhileItsLastFileSystemIsMissing`.
