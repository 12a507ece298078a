# lumen doctor passed although no machine ran lumen gate

- **Found by:** a model testing status, doctor and the reports.
- **Symptom:** The next cold start started nothing.
- **Cause:** No check read `MayLackGate`.
- **Fix:** The check `gate_calls`.
- **Test:** `TestHandedOverMachineWithoutGateIsNamed`; script reports/02.
