# A daemon that hidepid hides ran twice

- **Found by:** a model testing the core.
- **Symptom:** An agent without root took a non-dumpable daemon for exited, at a stop and at its own restart.
- **Cause:** A missing entry in /proc counted as an exit.
- **Fix:** A process that still has a session is hidden, and is identified by that and its marker. Where /proc hides processes, a scan tries every PID.
- **Cost:** On such a host, one system call for each possible PID at the start of an agent, and at each listing of an adopted instance.
- **Test:** `TestHiddenDaemonIsAdoptedAndStopped`; script `agent/34`.
