# A softened edge made other edges soft

- **Found by:** a model testing the clients and connectors.
- **Symptom:** After one wrong annotation, a correct hard edge was soft for good, and its dependent started first.
- **Cause:** The sync softened every new edge of a component, which the already softened edge had closed.
- **Fix:** It adds the new edges one at a time, those that are soft in the plan last, and softens only one that closes a cycle.
- **Test:** `TestSoftenedEdgeSoftensNoOther`; script connectors/94.
