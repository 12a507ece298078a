# A lowered `min_ready` outlasted its recovery

- **Found by:** a model testing reports.
- **Symptom:** A dependent started early after the next outage.
- **Cause:** No recovery began while one machine stayed up.
- **Fix:** The loss of half of the confirmed machines is an outage, so it also begins a new report. An entry with a suspension visits every machine.
- **Test:** `TestLoweredMinReadyEndsOnlyWithAnOutage`; scripts reports/17.
