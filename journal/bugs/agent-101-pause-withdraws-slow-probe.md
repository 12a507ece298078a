# A pause that suspended nothing withdrew an instance with a slow probe

- **Found by:** a model testing the core.
- **Symptom:** With `--machine-timeout 30s`, a pause of 5 s unlisted an instance whose probe takes 4 s.
- **Cause:** The recheck after a pause ends every probe after 3 s, which only a suspended machine needs.
- **Fix:** While the machine is confirmed, a probe with a longer `timeout` gets the deadline of its bound instead, counted from its last success.
- **Cost:** Two writes of that instance's record, and a second recheck if the machine turns out to be suspended.
- **Test:** `TestRecheckOfAConfirmedMachineLeavesASlowProbeItsBound`; script `agent/101`.
