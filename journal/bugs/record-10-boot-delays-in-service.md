# A plan change suspended a relay group whose best candidate was down

- **Found by:** a model checking a record of lookups under faults.
- **Symptom:** With 40,000 declared machines, a plan change, `member add` or an agent restart suspended healthy machines.
- **Cause:** Each new set of upstreams began with the delays of a boot: up to 10 s before the second candidate is dialed, against a timeout of 4 s.
- **Fix:** A machine that is confirmed, has instances or has an open gate skips those delays. A change of the ledger nodes can then cause more handshakes at once.
- **Test:** `TestAgentInServiceSoonDialsPastAHungCandidate`; script `record/10`.
