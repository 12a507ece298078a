# A plan change left out an instance that had just exited

- **Found by:** a model that read the admitted set, with `b72c9077` as the control.
- **Symptom:** In a domain without room for a restart, an instance that exited shortly before a plan change or a restart of all nodes never started again, although it fit.
- **Cause:** Only the scheduler's memory said that it was an incumbent.
- **Fix:** A new set admits each instance with `HasGrantInBoot` as an incumbent, and an incumbent reaches its level without the room for a restart.
- **Test:** `TestExitedInstanceRestartsWithoutRoomForTheRestartOfAnother`.
