# `--stop-removed` missed a machine that registered after `lumen recover`

- **Found by:** a model testing the ledger's repair.
- **Symptom:** The old instance kept running, and its new placement waited permanently.
- **Cause:** A stop order needs an open grant, and the recovered ledger knew none.
- **Fix:** The activation sets `HoldRemovalStop` on the removed row, and the registration stops each grant of it or of its replacements.
- **Cost:** One more bit of an instance's holds in snapshots, from entry version 3.
- **Test:** `TestStopRemovedReachesAMachineThatRegistersLater`; script repair/51.
