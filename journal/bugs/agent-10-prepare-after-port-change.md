# `prepare` ran again after a port change

- **Found by:** a model testing the agent.
- **Symptom:** It ran in a data directory from which the instance had served in the same boot.
- **Cause:** The ledger and the agent tracked a preparation by row, and a port change gives another row the directory.
- **Fix:** Both consider every row that has the directory. The ledger does so from entry version 3.
- **Test:** `TestPortChangeDoesNotRepeatAPreparation`; agent/10.
