# A corrected plan lost a moved task

- **Found by:** a model testing gated services and the handover.
- **Symptom:** A plan that declared a task where it ran removed it from discovery, and `--stop-removed` stopped it.
- **Cause:** An added instance counted as removed with the row that had lent it an ID.
- **Fix:** From version 3 it counts while the plan declares an instance of its service with its machine and port.
- **Test:** `TestAddedInstanceCountsWhereThePlanDeclaresIt`; script `gated/63`.
