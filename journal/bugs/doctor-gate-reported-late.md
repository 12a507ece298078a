# lumen doctor reported a missing gate right after a handover

- **Found by:** a model testing the reports, through a case test.
- **Symptom:** `gate_calls` failed for a machine on which `lumen gate` had waited since its boot.
- **Cause:** An agent reported its waiter only once the machine was no longer Lumen's, so the ledger learned of it a heartbeat after the handover.
- **Fix:** The agent reports the waiter under every owner.
- **Cost:** One more report from each machine with a gate in each boot.
- **Test:** `TestGateWaiterIsReportedBeforeTheHandover`, `TestE7DoctorFailsInStandbyWithoutReadyServices`.
