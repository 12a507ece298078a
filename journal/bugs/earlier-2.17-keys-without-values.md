# The memory for a flow mapping was underestimated

- **Found by:** a model testing the input limits.
- **Symptom:** By calculation, a huge mapping of keys without values could exhaust the memory instead of being refused.
- **Cause:** Only a colon counted as a key.
- **Fix:** An entry between braces or after `?` counts too.
- **Test:** `TestKeysWithoutValuesCountTowardTheMemory`.
