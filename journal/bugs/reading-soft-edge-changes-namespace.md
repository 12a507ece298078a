# A soft edge passed to the namespace default while its target had no pod

- **Found by:** a model reading the code.
- **Symptom:** `soft-depends-on: db` named the `db` of `default` between the deletion of a pod and the creation of the next.
- **Cause:** Only workloads with a pod counted in the lookup of a name.
- **Fix:** Former services count too. Still open: a restarted sync has forgotten them, since a plan holds no edge to a removed service.
- **Test:** `TestSoftEdgeToAWorkloadWithoutAPodStaysInItsNamespace`.
