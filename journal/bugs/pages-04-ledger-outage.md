# The report blamed a lost quorum on power and on services

- **Found by:** a model testing the report and the dashboard.
- **Symptom:** Stalls during the outage, and no mention of it afterwards.
- **Cause:** Time without entries counted as time without progress.
- **Fix:** Without a leader the report says so and ends at the last entry. The critical path has `ledger_seconds`.
- **Test:** `TestLedgerOutageIsNotBlamedOnAService`, which also shows that a kept drill's report keeps its limitations.
