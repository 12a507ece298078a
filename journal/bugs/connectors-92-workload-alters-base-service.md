# A workload changed the base file's service of its name

- **Found by:** a model testing the clients and connectors.
- **Symptom:** After the creation of a Deployment `db`, the base file's daemon `db` had `replace: always`, and a recovery started it on a machine without its data. A gated unit got the probe of such a pod, and was never ready.
- **Cause:** Every entry with an imported name was an override, even one whose own instances replaced all pods. Until the fix of connectors/43, a default `supervisor` had made the sync fail on such a daemon.
- **Fix:** An entry with its own instances and a `command` or `type` is a [separate service](../../docs/import.md#kubernetes). It gets no `replace` from the pods of `--placement` either.
- **Cost:** Such an entry that was meant as an override must now declare `replace`, `probe` and `supervisor` itself. A gated or `external` one stays an override in doubt (connectors/111).
- **Test:** `TestWorkloadDoesNotChangeABaseServiceWithItsName`, `TestGatedEntryOnTheMachinesOfItsPodsKeepsTheirProbe`, `TestEntityWithOwnInstancesGetsNoReplaceFromPods`; script connectors/92.
