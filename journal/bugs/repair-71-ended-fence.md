# lumen recover from backups reinstated a fence that had ended

- **Found by:** a model testing ledger repair and upgrades.
- **Symptom:** A replacement started while the `after_fence` instance served. The fix of 1.10 had caused this.
- **Cause:** The intact logs of a majority were taken to be current. Agents that have rebooted cannot show otherwise.
- **Fix:** That part of the fix is undone: fences, waivers and lowered `min_ready` end.
- **Cost:** The operator repeats them.
- **Test:** `TestRecoveryCarriesNoFence`; script repair/71.
