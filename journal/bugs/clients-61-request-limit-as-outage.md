# A request limit looked like an outage of the ledger

- **Found by:** a model testing discovery and its clients.
- **Symptom:** While a script exhausted the requests of its user, `lumen status` reported no leader.
- **Cause:** The client took status 429 for an unreachable node, or dropped it.
- **Fix:** A status that the limit leaves without a leader or progress is an error that names the limit. Commands that change something, and `lumen status --watch`, repeat the request.
- **Test:** `TestStatusReportsARequestLimitAndNoOutage`; script `clients/61`.
