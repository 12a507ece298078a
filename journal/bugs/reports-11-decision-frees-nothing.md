# A decision freed nothing, or its command was refused

- **Found by:** a model testing status, doctor and the reports.
- **Symptom:** `min-ready db 2` was suggested where one instance could start, and a move where no machine had the port free.
- **Cause:** Only an instance's own overdue blocker counted, and no destination was searched.
- **Fix:** Stopped instances, and those whose local dependency needs an operator, count too. A move needs a destination, and frees no gated service.
- **Test:** `TestDecisionCountsOnlyInstancesThatCanStart`; script reports/11.
