# A deleted workload hid that of the default namespace

- **Found by:** a model testing the fixes of the import, the sync and doctor.
- **Symptom:** After db moved from shop to default, a running sync dropped `depends-on: db`, and an import kept it.
- **Cause:** A former service ended the search for the name even if it had no pod.
- **Fix:** Only a workload with a pod ends the search.
- **Cost:** Between the deletion of a workload's last pod and the creation of its successor, a soft edge passes to a namesake in default, as in an import. For a hard edge the change is [held](reading-dependency-without-pod.md).
- **Test:** `TestDeletedWorkloadDoesNotHideThatOfTheDefaultNamespace`; script connectors/81.
