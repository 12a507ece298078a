# Unbound blocked an agent long after its restart

- **Found by:** a model testing discovery and its clients.
- **Symptom:** All names failed for 18 s after an agent was down for 1 s.
- **Cause:** Each refused connection doubled a timeout that Unbound keeps for 900 s.
- **Fix:** The recipe has `infra-host-ttl: 1`.
- **Cost:** That setting applies to all servers that this Unbound asks.
- **Test:** `TestRecipesHaveTheTestedOptions`; script `clients/09`.
