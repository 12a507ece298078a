# A rollout judged all pods by the probe of most

- **Found by:** a model reading the code.
- **Symptom:** While a rollout changed the readiness probe, discovery omitted healthy pods of the minority, or listed unhealthy ones.
- **Cause:** A service had one probe, and a call did not name its revision.
- **Fix:** The admission policy sets `LUMEN_REVISION`, and the import writes the differing probes to `probe.revisions`. A pod of an earlier policy, or on an agent of an earlier release, still gets the probe of most, as does a revision until the sync's next change.
- **Cost:** An optional field in manifests, launch files and calls.
- **Test:** `TestEachRevisionOfARolloutHasItsOwnProbe`, `TestCallerGetsTheProbeOfItsRevision`, `import_rollout_probes.txtar`; `revisions` of script connectors/60.
