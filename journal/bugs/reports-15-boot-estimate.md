# After a long outage, a dead machine was no stall for as long again

- **Found by:** a model testing status, doctor and the reports.
- **Symptom:** `lumen status` showed no stall after an hour of silence.
- **Cause:** The whole silence counted as a boot.
- **Fix:** The estimate is at most 15 minutes.
- **Cost:** A boot of over 17 minutes is shown as a stall until it ends.
- **Test:** `TestLongOutageDoesNotLengthenTheBootEstimate`; script reports/15.
