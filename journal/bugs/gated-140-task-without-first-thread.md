# A task whose first thread had exited counted as ended

- **Found by:** a model testing the change that caused it.
- **Symptom:** Behind the open gate, a `COMMAND` that calls `pthread_exit` in `main` left discovery for as long as it ran.
- **Cause:** `/proc/PID/stat` shows such a process as a zombie.
- **Fix:** A zombie has exited only if it has no other thread.
- **Test:** gated/140.
