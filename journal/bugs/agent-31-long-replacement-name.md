# A replacement of a service with a long name could not be launched

- **Found by:** a model testing the agent.
- **Symptom:** "file name too long" for a name of 239 characters.
- **Cause:** The suffix `-PORT-replacement-N` took the name past 255 bytes.
- **Fix:** The suffix `-rINDEX` has at most 12 bytes.
- **Test:** `TestReplacementWithTheLongestServiceNameLaunches`; agent/31.
