# A soft dependency on an unheard machine had no timeout

- **Found by:** a model testing the scheduler.
- **Symptom:** A dependent waited without limit, and `lumen waive` was refused.
- **Cause:** The gate needed ready instances on heard machines, while a waiver needed the service not to be ready at all.
- **Fix:** From entry version 3 both use the gate's condition. A hard dependent still waits until the machine is heard or falls silent.
- **Test:** `TestSoftEdgeToAnUnheardMachineTimesOut`; script scheduler/20.
