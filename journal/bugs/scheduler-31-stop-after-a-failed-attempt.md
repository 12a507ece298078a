# A stop after a failed attempt released the `run_watts`

- **Found by:** a model testing the core.
- **Symptom:** In a shortage, `lumen start` had no effect on an instance that had become ready at its second attempt.
- **Cause:** A stopped instance with any failed attempt counted as one that never starts.
- **Fix:** That case is deleted. A stop removes the surge from the reservation that an instance has, and gives none to one that had lost it.
- **Test:** `TestInstanceThatIsStoppedInItsBackoffKeepsItsRunWatts`, `TestStopGivesNoRunWattsToAnInstanceThatHadNone`; script scheduler/31.
