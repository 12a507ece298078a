# A replacement became ready through another service's listener

- **Found by:** a model testing the scheduler.
- **Symptom:** It was placed where a neighbor had its probe's port, and was listed at once.
- **Cause:** The plan lacked the probe's port.
- **Fix:** The plan has it, and replacements, evictions, moves, `lumen check` and the reserved source ports use it. The ledger does so from entry version 3. A plan of an earlier release gets the port with the next `lumen apply`; until then the agent's guard keeps such a replacement unready.
- **Test:** `TestProbePortIsTakenByANeighbor`; script `scheduler/04`.
