# A finished oneshot runs again

- **Found by:** a model testing the agent.
- **Symptom:** Two runs after the agent was stopped for 65 s.
- **Cause:** The idle state holder exited with the only record of the success.
- **Fix:** The holder writes the success file, and stays until an agent has seen the success. A holder of an earlier build keeps its behaviour until it is replaced.
- **Test:** `TestOneshotSuccessOutlivesHolder`; script `agent/02`.
