# A bad annotation removed or softened an established hard edge

- **Found by:** a model testing the importers and the sync.
- **Symptom:** `db;cache` removed the edge to `db`. After a round without a pod, both edges of a cycle were soft.
- **Cause:** An invalid name counted as an absent workload, and only the last plan showed which edges were established.
- **Fix:** An annotation with an invalid name keeps the former edges. The sync remembers the hard edges of a service that has left the plan, until it restarts. Names in annotations ignore case.
- **Test:** `TestMalformedAnnotationKeepsTheFormerEdges`, `TestEstablishedEdgeOfACycleOutlastsARoundWithoutPods`; script connectors/23.
