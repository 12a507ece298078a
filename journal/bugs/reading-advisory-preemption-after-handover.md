# An advisory preemption outlasted a handover

- **Found by:** a model testing the change that caused it.
- **Symptom:** An agent that was absent between the order and `lumen handover --force` ended the start on its return. Lumen starts no daemon in standby.
- **Cause:** The ledger checks the owner of a machine only when it records the order.
- **Fix:** An agent ignores these orders once its machine is handed over.
- **Test:** `TestAdvisoryPreemptionDoesNotOutlastAHandover`.
