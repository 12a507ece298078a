# An ended stop reserve returned and cancelled another

- **Found by:** a model testing the fix of scheduler/114.
- **Symptom:** When a lost machine with a stopped instance returned, or all nodes restarted, a rival took the watts of another stopped instance.
- **Cause:** The reserves of a priority were one sum, which protected nothing once it no longer fit.
- **Fix:** A stopped instance stays a member of the [admitted set](../admitted-set.md). A new set admits each stopped instance that still fits.
- **Test:** `TestReturnOfALostMachineLeavesAnotherStoppedInstanceItsRunWatts`; script scheduler/115.
