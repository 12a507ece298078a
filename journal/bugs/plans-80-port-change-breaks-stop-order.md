# A port change during a stop signalled the dependency early

- **Found by:** a model testing the fixes of the ledger.
- **Symptom:** A database got SIGTERM while its dependent was still saving. The fix that carries a stop across plans had caused this.
- **Cause:** The former row lost its hold while it was stopping, and the stop order counts only held grants.
- **Fix:** The former row keeps its hold if its grant is open.
- **Test:** `TestPortChangeKeepsTheOrderOfAStop`; script plans/80.
