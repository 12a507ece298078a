# A reset connection hid the refusal of a certificate

- **Found by:** `TestMachineIDPassesToANewMachine`, in 1 of 10 runs of all tests on 2 cores.
- **Symptom:** An agent with a revoked certificate logged `connection reset by peer` for every ledger node, and never `bad certificate`.
- **Cause:** In TLS 1.3 the refusal follows the handshake. The agent's first write could fail before it had read the alert, and it logs only the first failure.
- **Fix:** After such a write, the connection's error is that of its reader.
- **Test:** `TestFailedWriteDoesNotHideThePeersAlert`.
