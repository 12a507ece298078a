# The child of a hidden daemon got only SIGKILL

- **Found by:** a model testing the fixes of the agent.
- **Symptom:** With `hidepid` and an agent without root, a stop sent no SIGTERM to the children of a daemon that was not dumpable.
- **Cause:** The agent found the descendants of its own child through `/proc/PID/task`, which it could not read.
- **Fix:** If a listed process is hidden, the agent also scans for the marker.
- **Cost:** Each listing of such an instance tries every PID.
- **Test:** `TestChildOfAHiddenDaemonIsListed`; script agent/81.
