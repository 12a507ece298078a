# Large DNS answers delayed all lookups of the agent

- **Found by:** a model testing discovery and its clients.
- **Symptom:** Beside 1,000 clients of a service with 720 instances, a small lookup took 2 to 3 s.
- **Cause:** Each connection encoded its large answers at once.
- **Fix:** They take turns, as over HTTP, on a goroutine that delays no other query of the connection.
- **Test:** `TestLargeDNSAnswerWaitsForItsTurnAndDelaysNoOther`; script `clients/12`.
