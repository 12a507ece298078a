# An instance with more processes than the agent has descriptors stayed listed

- **Found by:** a model testing the agent.
- **Symptom:** After the exit of its main process, nothing was reported or signaled.
- **Cause:** The stop held a pidfd for every process, and retried on EMFILE before it withdrew the instance.
- **Fix:** It holds one pidfd at a time, identifies the processes by their start times, and withdraws the instance after an error too.
- **Test:** `TestTreeWithMoreProcessesThanDescriptorsIsTerminated`; script `agent/27`.
