# `lumen recover` ended standby, and left old nodes running

- **Found by:** a model reading the recovery.
- **Symptom:** A primary that was retired after `lumen recover` started at the next outage. A rebooted machine's gate stayed closed. Old nodes that returned stayed a second ledger.
- **Cause:** The recovered ledger was always armed, and nothing told the old nodes of it.
- **Fix:** [Standby is kept until evidence ends it](../fault-counts.md#what-lumen-recover-keeps), and [the new nodes stop the old ones](../fault-counts.md#the-old-nodes).
- **Test:** `TestRecoveryKeepsStandbyUnlessMachinesShowItsEnd`, `TestAgentsShowAHandoverThatTheBackupLacks`, `TestRecoveryStopsTheGrantsThatAFenceHasClosed`, `TestRecoveryKeepsInstancesAndLocksOutOldQuorum`; repair/140, of whose five cases three fail at `b72c9077`.
