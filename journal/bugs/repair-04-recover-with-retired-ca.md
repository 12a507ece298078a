# `recover` ignored CA rotations

- **Found by:** a model testing ledger repair and certificates.
- **Symptom:** With a retired CA it replaced a working cluster, or made one that no agent joined.
- **Cause:** An unverifiable node counted as down, and the list of CAs was neither checked nor carried.
- **Fix:** Such a node counts as running. `recover` refuses a CA that the sources or most agents have retired, and carries the list.
- **Test:** `TestRecoveryReinstatesNoRetiredAuthority`; repair/04.
