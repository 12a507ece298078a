# A pod without an owner took the service of a Deployment

- **Found by:** a model testing the clients and connectors.
- **Symptom:** After `kubectl run db`, the dependents of db started on that pod alone.
- **Cause:** A contested name went to the kind that sorts first.
- **Fix:** A single pod ranks after every controller.
- **Test:** `TestPodWithoutOwnerTakesNoServiceFromAController`; script connectors/97.
