# A stopped daemon became ready after an agent restart or pause

- **Found by:** two models, testing the agent and the record of requests.
- **Symptom:** A daemon under SIGSTOP was listed for 10 s, and its dependent started.
- **Cause:** The recheck, and the first verdict of a `notify` or `running` probe, skipped the guards.
- **Fix:** Every successful verdict comes from `checkReadiness`.
- **Test:** `TestStoppedDaemonStaysUnreadyAfterRestartAndRecheck`; scripts `agent/04` and `record/04`.
