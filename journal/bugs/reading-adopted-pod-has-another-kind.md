# An adopted pod got no instance of its own service

- **Found by:** a model testing the change that caused it.
- **Symptom:** A pod that a controller of another kind had adopted, or one with its name and an owner that is no controller, was taken for a namesake. It would wait permanently after a power cut.
- **Cause:** The import took `owner_kind` from the present owner, but a pod passes the kind that its controller had at its admission.
- **Fix:** A workload has no `owner_kind` while one of its pods passes another kind.
- **Test:** `TestServiceFitsTheKindThatEachOfItsPodsPasses`.
