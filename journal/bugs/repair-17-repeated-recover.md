# A repeated `recover` did not check the old nodes

- **Found by:** a model testing ledger repair and certificates.
- **Symptom:** It wrote a new cluster while an old node led.
- **Cause:** The first run had replaced the nodes in `operator.yaml`.
- **Fix:** It also calls the newest nodes that the sources and the agents name.
- **Test:** `TestRepeatedRecoveryUsesWhatAgentsHold`; repair/17.
