# The handover started refused and blocked services

- **Found by:** a model testing gated services and the handover.
- **Symptom:** With a hard cycle in the plan, the region handed itself over, and a caller started whose dependency had never been ready.
- **Cause:** The checks of a handover visited only admitted services.
- **Fix:** They visit all. Such a region now needs a corrected plan or `lumen handover --force`. The sync still waits only for the admitted services, so that it can bring the correction.
- **Test:** `TestHandoverWaitsForRefusedServices`; script `gated/19`.
