# A port change emptied the directory of an only `replace: always` instance

- **Found by:** a model testing the agent.
- **Symptom:** It started in a new data directory.
- **Cause:** The exception for stateless services ignored the number of instances.
- **Fix:** The directory passes on if both plans declare one instance. It has no cost.
- **Test:** `TestOnlyStatelessInstanceKeepsItsDirectory`; agent/21, plans/11.
