# A daemon without a marker or a record ran twice

- **Found by:** a model reading the code.
- **Symptom:** A daemon that set its own `RLIMIT_RTTIME` was not adopted after the loss of the agent, the state holder and the state files.
- **Cause:** Only the marker identified it.
- **Fix:** Without complete records, the agent also adopts a process whose `RLIMIT_RSS` shows a main process, and whose environment names the data directory, port and generation of a daemon. The environment alone is not enough: a process that has left an instance inherits it, and a stop would kill that.
- **Not fixed:** A process that also erases one of those two, and a replacement, whose ID no variable has.
- **Test:** `TestDaemonWithoutMarkerOrRecordIsAdopted`. `TestKnownDaemonWithoutMarkerRecordOrEnvironmentIsNotAdopted` shows the rest.
