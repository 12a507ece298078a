# `recover` undid a revocation that every agent held

- **Found by:** a model testing ledger repair and certificates.
- **Symptom:** A new node accepted a revoked user.
- **Cause:** Only the sources were read.
- **Fix:** `recover` asks the agents, which need this build, and lists what only they hold. A host with a damaged `revocations.json` uses its copy.
- **Test:** `TestRepeatedRecoveryUsesWhatAgentsHold`; repair/90.
