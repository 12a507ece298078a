# Three defects of the units and the package

- **Found by:** a model testing the Debian package under systemd.
- **Symptom:** The group of `/run/lumen` was reset, a removal left units waiting, and a node connected from declared ports.
- **Cause:** `RuntimeDirectory=` sets the owner at each start, `prerm` released no caller, and the node's unit forbade `AF_NETLINK`.
- **Fix:** The unit creates the directory with `mkdir -p`, a removal opens the gate and stops its unit, and the node may list its addresses.
- **Test:** `TestShippedFilesKeepTheirSettings`; scripts `package/07`, `package/08` and `package/10`.
