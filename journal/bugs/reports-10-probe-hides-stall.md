# An unrelated probe hid a permanent stall

- **Found by:** a model testing status, doctor and the reports.
- **Symptom:** `lumen status` said `RECOVERING` without end.
- **Cause:** Every change of a record counted as progress of its machine, its domain and the region.
- **Fix:** A change of readiness after the start and the warmup is dated apart, and is no progress.
- **Test:** `TestUnrelatedProbeFailuresAreNoProgress`; script reports/10.
