# lumen doctor still passed while the disks of the ledger nodes hung

- **Found by:** a model testing the fixes of the import, the sync and doctor.
- **Symptom:** It skipped `ledger_storage` with "no host answered", and exited 0.
- **Cause:** A node reports a hung disk after 2 s, which was also the timeout of the request.
- **Fix:** The request has 4 s.
- **Cost:** lumen doctor waits 2 s longer for a node that does not answer.
- **Test:** `TestNodeSurveyOutlastsAStorageCheckThatHangs`; script reports/09.
