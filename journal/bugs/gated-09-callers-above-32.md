# Callers beyond the first 32 were ignored

- **Found by:** a model testing gated services and the handover.
- **Symptom:** A gate released 4,000 W under 3,300 W, and callers of unknown services kept a moved task from its added instance.
- **Cause:** A report names 32 unplanned callers in order of arrival, and the ledger took them for all.
- **Fix:** From version 3 a full list keeps the gate closed, also if the callers would fit. The agent lists first those that can get an instance, by turns, and never fills the list with unknown services.
- **Test:** `TestGateStaysClosedWhileItsCallersMayBeUnlisted`, `TestCallersOfUnknownServicesDisplaceNoOther`; scripts `gated/09` and `gated/68`.
