# One process without a port counted as two ready instances

- **Found by:** a model testing the fixes of caller matching.
- **Symptom:** A dependent started below `min_ready`. The fix of `gated/81` had caused this.
- **Cause:** It took every exec probe for one that tells instances apart.
- **Fix:** Only a probe whose command names `LUMEN_INDEX` does.
- **Test:** `TestExecProbeWithoutTheIndexCountsOneProcessOnce`; script `gated/87`.
