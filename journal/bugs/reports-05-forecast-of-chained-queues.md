# The forecast ignored queues that follow each other

- **Found by:** a model testing status, doctor and the reports.
- **Symptom:** `lumen doctor` passed with 42 minutes for a cold start of 4 hours.
- **Cause:** It combined the path without limits and the single longest queue.
- **Fix:** It is at least the longest chain in which each service has its leaf domains' budgets and its machines' `max_starts` to itself. Queues that services share along a chain are still not added.
- **Test:** `TestQueuesAlongDependenciesAddUp`; script reports/05.
