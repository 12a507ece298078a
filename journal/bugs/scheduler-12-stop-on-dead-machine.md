# A dead machine's instances were not replaced after a planned outage

- **Found by:** a model testing the scheduler.
- **Symptom:** They stayed held until `lumen start region`.
- **Cause:** Only a registration ended a stop.
- **Fix:** Evidence of the outage ends earlier stops on silent machines, revocably. If under half of the machines return, that needs a fence.
- **Test:** `TestEvidenceOfAnOutageEndsTheStopsOfSilentMachines`, `TestFenceEndsAStopOnlyAfterAnOutage`; scripts scheduler/12.
