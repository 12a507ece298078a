# A handover killed the daemon of an external instance

- **Found by:** a model testing the fixes of the agent.
- **Symptom:** A daemon whose `stop_command` failed got SIGKILL. The fix that ends those retries at a handover had caused this.
- **Cause:** The end of a grant terminates each process with its marker.
- **Fix:** The retries continue while such a process lives, since it is not the normal scheduler's.
- **Not fixed:** The daemon survives, but stays unlisted while its stop continues, so the script still fails.
- **Test:** `TestStopCommandIsRepeatedWhileAProcessOfTheGrantLives`; script agent/37.
