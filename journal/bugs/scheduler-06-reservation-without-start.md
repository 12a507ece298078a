# A start that never came kept its reservation

- **Found by:** a model testing the scheduler, and protocol seed 10,152,587.
- **Symptom:** A broken service of priority 4 kept one of priority 0 from an idle budget.
- **Cause:** The sequence included every declared instance, and later starts waited for each unfinished one.
- **Fix:** `prospects.go` defines what is expected to start, and passes that on by hard edges. An instance without attempts, under a hold or in a group above a start limit is omitted. A crash loop with a backoff of 1 min follows its own priority and the higher ones. A change of either rebuilds the sequence. Cost: if what went ahead leaves no room, the repaired instance needs a higher budget or a stop. In a large region with a tight budget, grants wait for the next rebuild after a hold ends, up to 10 µs per instance. An overdue start still keeps the reservations of its dependents, since yielding them would turn a slow log replay into a permanent stall.
- **Test:** `TestStartThatNeverComesKeepsNoReservation`, whose first case is the seed's; `TestStoppedInstanceKeepsNoSurgeUntilItIsStarted`; `TestLivenessWithABrokenService`; script scheduler/06.
