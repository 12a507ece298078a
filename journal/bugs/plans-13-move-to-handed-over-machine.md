# `lumen move` chose a machine on which Lumen starts nothing

- **Found by:** a model testing plan changes.
- **Symptom:** The instance never started, and could not be moved back.
- **Cause:** The choice ignored the machine's owner.
- **Fix:** Outside standby, a live machine that Lumen does not own is neither chosen nor accepted.
- **Test:** `TestMoveAvoidsAMachineOfTheNormalScheduler`; script plans/13.
