# `lumen doctor` missed a refused launch under a plan without UIDs

- **Found by:** a model reading the code, and confirmed on real processes.
- **Symptom:** It reported nothing, and the empty directory that its check created could end the refusal. With UIDs it kept naming data that had been moved away.
- **Cause:** It read only the result of the last scan, and not the files `last-launch`.
- **Fix:** It makes the checks of a launch, and scans again before it reports a refusal.
- **Test:** `TestCheckNamesTheRefusalOfAPlanWithoutUIDsBeforeTheLaunch`; script repair/125.
