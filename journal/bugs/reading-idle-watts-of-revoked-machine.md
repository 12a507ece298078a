# A live machine's `idle_watts` ended with its revocation

- **Found by:** a model testing plan changes.
- **Symptom:** After the removal of a machine without grants, a start exceeded the budget.
- **Cause:** The revocation set them to 0, although the machine was sending heartbeats.
- **Fix:** A machine that is confirmed at its revocation keeps them, and its row, until `lumen stay-off` or until another name declares its address.
- **Cost:** The removal of a live machine, also by the sync, needs a `lumen stay-off` to return its headroom. `lumen doctor` fails until then.
- **Test:** `TestRemovedMachineKeepsItsIdleWattsUntilItStaysOff`, `TestRenamedMachineIsChargedOnce`; script plans/18.
