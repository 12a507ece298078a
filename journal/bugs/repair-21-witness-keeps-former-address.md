# A witness stayed at its former address

- **Found by:** a model testing repair procedures.
- **Symptom:** A machine that returned to its address of `lumen init` hosted no witness.
- **Cause:** The leader sent no endpoint that equals the one in `cluster.json`, although `witness.json` overrides that.
- **Fix:** The leader sends the endpoint to every silent candidate, which costs a call every few seconds for each. An agent also binds its stored port at its present address, which needs no leader.
- **Test:** `TestWitnessListensAtThePresentAddressOfItsMachine`; repair/21.
