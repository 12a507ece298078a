# Reboots were counted for the wrong outage

- **Found by:** a model testing controls across outages.
- **Symptom:** The late registrations of one outage ended a stop that was given after it. After a power cycle in stages, the stop of a dead machine never ended.
- **Cause:** Two rules counted reboots: one by the time of the registration, and one only for the stop of the region.
- **Fix:** One rule finds the latest entry after which half of the machines have lost power, and ends the stops before it.
- **Test:** `TestLateRegistrationsAreNoEvidenceOfALaterOutage`, `TestStagedPowerCycleEndsTheStopOfADeadMachine`; scripts ledger/73 and ledger/75.
