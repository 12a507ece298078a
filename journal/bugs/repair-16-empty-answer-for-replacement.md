# After `recover`, a lookup answered "none" while a replacement served

- **Found by:** a model testing ledger repair and certificates.
- **Symptom:** The answer was empty although the replacement's machine had not registered.
- **Cause:** Replacements were not carried.
- **Fix:** They are carried, so the lookup waits. A replacement that no readable log holds is still unknown until its machine registers.
- **Test:** repair/16. It has no Go test.
