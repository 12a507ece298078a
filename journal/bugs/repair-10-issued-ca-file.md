# The ca.pem of a reissued machine lacked the copy of cluster.json

- **Found by:** a model testing certificates and repairs.
- **Symptom:** After later damage to `cluster.json`, the agent did not start.
- **Cause:** `certificate issue` wrote only the CAs.
- **Fix:** It appends the copy, as `init` and `provision` do.
- **Test:** `TestIssuedMachineFilesHoldACopyOfTheCluster`; script repair/10.
