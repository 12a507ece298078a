# An undeclared edge that closed a cycle stalled the recovery

- **Found by:** a model that turned public outage reports into cases on real processes.
- **Symptom:** A process asked discovery for a service that waited for it. After 180 s Lumen reported only a slow start.
- **Cause:** Lookups were no input of the scheduler.
- **Fix:** [Observed edges](../observed-edges.md). A soft edge on the cycle is waived, and a hard cycle is named.
- **Test:** `TestSoftEdgeOnAnObservedCycleIsWaived`, `TestRunLastsUntilAHardCycleIsNamed`; field/05, field/33.
