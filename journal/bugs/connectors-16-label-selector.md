# A label selector was applied to a workload's first pod

- **Found by:** a model testing the importers and the sync.
- **Symptom:** One entity got all pods of a StatefulSet whose pods differ in a role.
- **Cause:** A workload kept the labels of one pod.
- **Fix:** The pods of a controller are divided by the selectors that match them.
- **Test:** `import_label_selector.txtar`; script connectors/16.
