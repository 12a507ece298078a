# An approval applied the removal of a dependent

- **Found by:** a model testing the fixes of the import, the sync and doctor.
- **Symptom:** The approval of the removal of one service removed another that depended on it.
- **Cause:** The dependent lost an edge, which put its instances in the scope of the hold too.
- **Fix:** A service's edges have their own key in the scope.
- **Test:** `TestApprovalCoversNoRemovalOfADependent`; script connectors/82.
