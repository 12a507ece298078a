# The leader kept comparing plans that it cannot compare

- **Found by:** a model reading the check of lost plans.
- **Symptom:** If a recovered plan without UIDs has diverged from the lost one, the leader fetches and compares that up to 32 times a second. It holds nothing, and only its log says so.
- **Cause:** The failure of `plan.ListLostMoves` counted as temporary, like that of a fetch, although it depends only on the two plans.
- **Fix:** The leader logs one error for the pair, and records one `warn` event, a new action of entry version 4. The instance of a lost move can still run twice, which is a known issue.
  A pause would prevent that, but would hold the whole cold start for a move that may not exist.
- **Test:** `TestIncomparableLostPlanGivesOneWarning`.
