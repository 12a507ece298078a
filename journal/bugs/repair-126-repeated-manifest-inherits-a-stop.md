# Repeating a lost manifest stopped the instance that it had moved

- **Found by:** a model reading the code, and confirmed on real processes.
- **Symptom:** After `lumen recover` and the lost manifest, the only instance of a service was stopped on its new machine, and stayed held.
- **Cause:** The leader held the instance of a lost move by a stop order. That held its whole service, so the added placement inherited it.
- **Fix:** The leader sets only the hold as retired, and ends the open grant.
- **Test:** `TestRepeatedManifestInheritsNoHoldFromItsLostMove`; script repair/126.
