# A service was left out beside a group, although an order fit

- **Found by:** a model testing tight budgets on real processes.
- **Symptom:** A cold start without a fault left a service out, and `lumen check` passed the manifest.
- **Cause:** The sequence ordered whole services, so it charged the surge of a quorum beside the `run_watts` of all members.
- **Fix:** The [start order](../admitted-set.md) places single members after their quorum. `lumen check` reports what the scheduler would leave out.
- **Test:** `TestRegionStartsIfOnlyAQuorumAheadOfItsOtherMembersFits`; script scheduler/100.
