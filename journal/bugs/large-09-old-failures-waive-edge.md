# Failures from before a power cut waived a soft edge

- **Found by:** a model testing large regions.
- **Symptom:** A dependent started before its healthy dependency.
- **Cause:** Failures on silent machines counted toward the failure of a service.
- **Fix:** They do not, so the dependent of a silent service waits for `soft_timeout`.
- **Test:** `TestFailuresOnASilentMachineDoNotFailItsService`; scripts large/09.
