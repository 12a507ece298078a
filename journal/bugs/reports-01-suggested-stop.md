# lumen status suggested a forced stop of the region

- **Found by:** a model testing status, doctor and the reports.
- **Symptom:** The suggested command ended healthy services that no order held.
- **Cause:** The targets came from the list of events, with the region as the fallback.
- **Fix:** A target counts only if it has a held instance. A forced stop is suggested only for one whose instances are all held, or else for one pending instance.
- **Test:** `TestSuggestedStopCoversOnlyHeldInstances`; script reports/01.
