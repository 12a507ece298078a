# An agent restart kept a hung instance listed

- **Found by:** two models, testing the agent and the record of requests.
- **Symptom:** It was listed for 35 s after one restart, and for as long as restarts continued.
- **Cause:** The count of failed probes was not saved.
- **Fix:** The first failure, or an adoption, saves the time at which readiness ends without a success. This costs two state writes for each run of failures.
- **Test:** `TestAgentRestartsDoNotKeepFailingInstanceReady`; scripts `agent/11` and `record/05`.
