# No limit covered caches that refill after they are ready

- **Found by:** a model that turned public outage reports into cases on real processes.
- **Symptom:** With `max_dependent_starts: 3`, 24 instances refilled their caches from one database at once.
- **Cause:** That limit ends at readiness, and ignores soft edges.
- **Fix:** `max_dependent_load` also counts warmups and unbroken soft edges. Both keys are now one kind of resource with one ID, in the ledger, the scheduler, the checker, the bounds and the diagnosis.
- **Rejected:** A flag on `max_dependent_starts`. A service may need both: few concurrent logins, and more concurrent refills.
- **Test:** `TestDependentLoadCountsWarmupsAndSoftEdges`, `TestDependentLoad`; field/08.
