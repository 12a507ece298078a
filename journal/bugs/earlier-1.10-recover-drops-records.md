# `recover` dropped what its logs held

- **Found by:** a model testing ledger repair and certificates.
- **Symptom:** An instance ran again after its `max_attempts`.
- **Cause:** The recovered state began empty.
- **Fix:** Every field is now carried, or reset for a stated reason. Fences, waivers and lowered `min_ready` permit starts, and end: nothing shows that the sources are current (repair/71). Raised budgets end too, and a log that Pebble cannot open is still lost.
- **Test:** `TestRecoveryClassifiesEveryField`, `TestRecoveryKeepsCompletionsAndFailuresUntilTheNextBoot`, `TestRecoveryCarriesNoFence`; repair/90.
