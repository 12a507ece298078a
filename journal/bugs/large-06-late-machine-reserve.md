# A late machine with several instances lost its reservation

- **Found by:** a model testing cold starts of large regions.
- **Symptom:** Priority 4 took the power of a priority 0 service whose machine booted after `replace_after`.
- **Cause:** The reserve had to fit beside all that the machine was still charged, although its reboot releases that.
- **Fix:** The test of the surge credits those charges. The reserve is then all that is left, up to the whole surge.
- **Test:** `TestLateMachineWithSeveralInstancesKeepsItsReservation`; script large/06.
