# The alert for a pause never fired in standby

- **Found by:** a model testing status, doctor and the reports.
- **Symptom:** A forgotten pause would have held the next recovery.
- **Cause:** The alert read the state, in which standby precedes a pause.
- **Fix:** It reads the gauge `lumen_region_paused`.
- **Test:** `deploy/prometheus/alerts_test.yaml`; script reports/03.
