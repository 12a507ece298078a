# A long poll missed a plan change after its agent restarted

- **Found by:** a model checking a record of lookups under faults.
- **Symptom:** A client kept a removed instance for its whole `wait`.
- **Cause:** Only the index at which the view had adopted its plan covered a removal, and that was 0 in a new agent.
- **Fix:** The first delta of a view counts as a change of every service.
- **Cost:** One early return of each long poll after a restart of the agent.
- **Test:** `TestLongPollOfARestartedAgentSeesAnEarlierRemoval`; script `record/06`.
