# A new StatefulSet or DaemonSet took the service of a Deployment

- **Found by:** a model reading the code.
- **Symptom:** The sync renamed the Deployment, and its dependents got the new workload.
- **Cause:** The kind alone decided a contested name.
- **Fix:** The sync remembers the controller of each service. After a restart it infers that from the names and placements of the plan. The kind still decides if the new workload appeared meanwhile on exactly the same machines.
- **Test:** `TestNewStatefulSetTakesNoServiceFromADeployment`.
