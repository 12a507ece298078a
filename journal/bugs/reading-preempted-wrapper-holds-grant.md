# A preempted start whose shell had exited never ended

- **Found by:** a model testing the change that caused it.
- **Symptom:** An advisory preemption ended the shell around a server that ignores SIGTERM during its start. The server then served, but its grant stayed `starting` permanently.
- **Cause:** Only a start with a main process was probed again, and its other processes never get SIGKILL.
- **Fix:** They are probed too. Once they pass, no replay is left to protect, so they get an ordinary stop and the grant is returned.
- **Test:** `TestDescendantThatOutlastsAnAdvisoryPreemptionIsStoppedOnceItPassesTheProbe`.
