# A caller got an instance with another port

- **Found by:** a model testing gated services and the handover.
- **Symptom:** Discovery listed a port at which nothing listened, in standby, in a recovery and for an added instance.
- **Cause:** Probes use the caller's port and discovery the plan's, and no matching required them to be equal. The ledger did not know the port of an unplanned caller.
- **Fix:** `manifest.FitsCallerPort` applies to every match, and reports carry the port. A caller whose `--port` no instance has now waits, and `lumen status` names it.
- **Test:** `TestPassedCallerGetsOnlyTheInstanceWithItsPort`, `TestCallerIsNotBoundToAnInstanceWithAnotherPort`, `TestAddedInstanceHasThePortOfItsCaller`; scripts `gated/01`, `gated/22` and `gated/62`.
