# The repeat of a fence under its request ID was refused

- **Found by:** a model testing controls across outages.
- **Symptom:** `SubmitControl` got 409 for a fence that had taken effect. The fix of ledger/12 had caused this.
- **Cause:** The client reads `observed_index` again for each call, and the digest covered it.
- **Fix:** The digest leaves it out.
- **Test:** `TestRepeatOfAFenceMayHaveAnotherObservedIndex`; script ledger/76.
