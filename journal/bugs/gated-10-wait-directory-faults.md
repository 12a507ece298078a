# Callers hung in standby after a fault of a directory

- **Found by:** a model testing gated services and the handover.
- **Symptom:** `lumen wait` never returned if the agent's disk was read-only, or the files of `/run/lumen` were deleted.
- **Cause:** The marker for callers waited for the one on the disk, and it and the socket were created once.
- **Fix:** The markers are independent, the agent checks its socket and marker every second, and it releases a caller that connects behind the open gate.
- **Test:** `TestCallersPassTheOpenGateAfterFaultsOfBothDirectories`; scripts `gated/10` and `package/11`.
