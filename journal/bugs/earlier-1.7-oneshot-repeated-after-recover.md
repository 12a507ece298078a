# A finished `oneshot` ran again after `recover`

- **Found by:** a model testing ledger repair and certificates.
- **Symptom:** It ran twice in one boot if its agent had also lost its state.
- **Cause:** Every first registration counted as a reboot.
- **Fix:** Boot IDs and completions are carried.
- **Test:** `TestRecoveryKeepsCompletionsAndFailuresUntilTheNextBoot`; repair/90.
