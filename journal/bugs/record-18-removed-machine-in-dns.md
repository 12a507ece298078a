# A removed machine's DNS name kept resolving

- **Found by:** a model checking a record of lookups under faults.
- **Symptom:** The name gave an address that another machine had got.
- **Cause:** The zone included removed rows.
- **Fix:** It skips removed machines and services, also for the names above them.
- **Test:** `TestRemovedNamesDoNotExist`; script `record/18`.
