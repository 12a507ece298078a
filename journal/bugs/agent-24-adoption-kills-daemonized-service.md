# Adoption kills a daemonized external service

- **Found by:** a model testing the agent.
- **Symptom:** Redis got SIGKILL from an agent without saved state.
- **Cause:** A fork without an `execve` was taken for a blocked launch.
- **Fix:** Only a proven fork of an agent is killed, and only the wrapper is an external instance's main process.
- **Test:** `TestAdoptionSparesDaemonizedExternalService`; script `agent/24`.
