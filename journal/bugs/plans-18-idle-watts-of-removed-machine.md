# A removed machine's `idle_watts` were freed while it ran

- **Found by:** a model testing plan changes.
- **Symptom:** A start exceeded the budget.
- **Cause:** The removal set them to 0.
- **Fix:** They stay until the machine is revoked. A machine without grants is revoked at its removal, and can no longer be heard, so `apply` names it as one to power off.
- **Test:** `TestRemovedMachineKeepsItsIdleWattsUntilItIsRevoked`; script plans/18.
