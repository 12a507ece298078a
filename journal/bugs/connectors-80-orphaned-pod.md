# An orphaned pod took the service name from its workload

- **Found by:** a model testing the fixes of the import, the sync and doctor.
- **Symptom:** After a power cut, the other pods of the workload waited for a service that had no instance on their machines.
- **Cause:** A name from the init container ranked first, so the workload was renamed.
- **Fix:** Such a pod joins the workload that has the name.
- **Test:** `TestOrphanedPodStaysInItsService`; script connectors/80.
