# An instance that was ready and then unready stayed starting

- **Found by:** a model checking the record of requests.
- **Symptom:** It kept its start slot, and `unready_timeout` never restarted it.
- **Cause:** A report holds only the latest phase. The ledger ignores an unready phase of a start, because an adopted instance may never have been ready.
- **Fix:** The agent puts an unacknowledged readiness before the unready phase in its report. If the agent has restarted in between, or is of an earlier release, the ledger of entry version 3 still obeys `unready_timeout`; the start is then charged until that restart.
- **Test:** `TestReportKeepsAnUnacknowledgedReadiness`, `TestUnreadyTimeoutRestartsAnInstanceWhoseReadinessWasNotRecorded`; script record/40.
