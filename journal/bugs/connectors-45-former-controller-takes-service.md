# A new Deployment took the service of a StatefulSet

- **Found by:** a model testing the fixes.
- **Symptom:** After a migration from a Deployment to a StatefulSet, a later Deployment of that name got the service and its dependents.
- **Cause:** Since [an earlier fix](reading-new-controller-takes-service.md), the sync remembered the first controller for as long as any had its name.
- **Fix:** A StatefulSet that is the only controller of a name becomes its holder.
- **Cost:** A Deployment that has no pod for one round, beside a StatefulSet of its name, does not get its service back. The sync cannot tell that from a migration.
- **Test:** `TestFormerDeploymentRegainsItsServiceExceptFromAStatefulSet`; script connectors/45.
