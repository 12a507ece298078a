# HAProxy found only one instance on each machine

- **Found by:** a model testing discovery and its clients.
- **Symptom:** Of 4 ready instances on one machine, 3 got no traffic.
- **Cause:** HAProxy rejects a duplicate address by default.
- **Fix:** The recipe has `resolve-opts allow-dup-ip`.
- **Test:** `TestRecipesHaveTheTestedOptions`; script `clients/05`.
