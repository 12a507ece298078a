# An installed `ca.pem` was never corrected

- **Found by:** a model testing the operator's tools.
- **Symptom:** With files that were issued during a rotation, an agent trusted the retired CA again, or lacked the new one and made `rotate-ca finish` fail.
- **Cause:** A host skipped a trust with its stored index, although the CAs are in another file.
- **Fix:** At that index it still compares the CAs, and replaces them.
- **Test:** `TestInstalledRootsAreCorrectedAtTheStoredIndex`; script repair/31.
