# An approval applied another removal

- **Found by:** a model testing the importers and the sync.
- **Symptom:** The approval of the removal of one namespace removed another of the same size.
- **Cause:** A hold kept only sizes.
- **Fix:** It also keeps the services and machines that it reduces. A removal of others gets a new ID.
- **Cost:** A field of version 3 of the entry and the snapshot.
- **Test:** `TestApprovalCoversNoRemovalOfOtherServices`; script connectors/19.
