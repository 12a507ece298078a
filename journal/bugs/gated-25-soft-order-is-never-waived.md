# systemd held a unit whose soft edge Lumen had waived

- **Found by:** a model testing gated services and the handover.
- **Symptom:** A unit with `After=` on a gated unit never called while that one waited for a dead machine, or for the first.
- **Cause:** A waiver does not reach the order of systemd's jobs.
- **Fix:** Partial. The import refuses such an order if the base file gives the dependency a hard dependency that the dependent lacks. A dependency that waits for power or under a stop order still holds it. A job mode that ignores the order would also release the units that follow the job.
- **Test:** `TestImportRefusesUnitThatTheDropInWouldBlock`; script `gated/25`. `package/75` shows the remainder.
