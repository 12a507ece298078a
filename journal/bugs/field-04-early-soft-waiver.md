# A soft edge was waived just before its target was granted

- **Found by:** a model that turned public outage reports into cases.
- **Symptom:** A dependent started together with its soft dependency, whose own soft edge was waived in the same entry.
- **Cause:** The search for a target that is on its way to `min_ready` saw only the waivers that the ledger had applied.
- **Fix:** A target counts as on its way if each edge that closes its gate is due to be waived: by either clock, by a failure or by an observed cycle.
- **Rejected:** Passing the waivers of the batch to the search. The target's own check can be up to a second later than its dependent's.
- **Test:** `TestSoftEdgeIsNotWaivedBesideTheLastWaiverOfItsTarget`; field/04.
