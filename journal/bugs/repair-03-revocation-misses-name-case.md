# A revocation missed a machine whose name had changed case

- **Found by:** a model testing ledger repair and certificates.
- **Symptom:** `certificate revoke` succeeded, and the machine stayed confirmed. `rotate` failed.
- **Cause:** Plans ignore the case of names, and credentials compared them exactly.
- **Fix:** Credentials fold the case, also for stored revocations. A host needs this build to do so.
- **Test:** `TestMachineNamesIgnoreCase`; repair/03.
