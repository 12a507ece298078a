# An edge passed to another namespace's service

- **Found by:** a model testing the importers and the sync.
- **Symptom:** While the pod of shop/db was pending, `depends-on: db` meant default/db, without a note.
- **Cause:** Only workloads with a placed pod were searched.
- **Fix:** A workload that is known, but has no placed pod, ends the search. The edge is then set aside.
- **Test:** `import_pending_dependency.txtar`; script connectors/70.
