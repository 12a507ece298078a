# A lost move went unnoticed if no agent answered `lumen recover`

- **Found by:** a model reading the code.
- **Symptom:** The instance started with outdated data at its former placement, and could run twice.
- **Cause:** Only the command compared the later plan.
- **Fix:** [The leader compares it too](../instance-identity.md#moves-that-lumen-recover-loses). After a recovery from a minority of the nodes, instances with data wait for half of the machines.
- **Test:** `TestInstanceOfALostMoveIsStoppedOnceAndStaysHeld`; script repair/107.
