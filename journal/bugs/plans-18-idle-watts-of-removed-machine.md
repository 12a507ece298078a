# A removed machine's `idle_watts` were freed while it ran

- **Found by:** a model testing plan changes.
- **Symptom:** A start exceeded the budget.
- **Cause:** The removal set them to 0.
- **Fix:** They stay until the machine is revoked. One without grants [keeps them until `lumen stay-off`](reading-idle-watts-of-revoked-machine.md).
- **Test:** `TestRemovedMachineKeepsItsIdleWattsUntilItIsRevoked`; script plans/18.
