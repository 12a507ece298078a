# A local user kept the agent from starting or launching

- **Found by:** a model testing the agent.
- **Symptom:** The agent exited with "another agent of this machine is running".
- **Cause:** Any user can bind the name of an abstract socket.
- **Fix:** The agent asks the kernel who has the name. For another user's lock it relies on a `flock` of its private directory, and the holder's two sockets get a random suffix.
- **Test:** `TestOtherUserCannotOccupyTheLock`, `TestOtherUserCannotOccupyTheSocketsOfTheHolder`; `4.2-lock` of script `agent/90`.
