# A service that was broken everywhere was replaced without end

- **Found by:** a model testing the scheduler.
- **Symptom:** One that passed its probe before each crash got 19 replacements in 30 s.
- **Cause:** The failed records are the only count. They were retired as soon as the service was ready, or a sibling took their slot.
- **Fix:** A record with failed attempts is retired only after it has been unneeded for a minute without a break. [Replacements that share one slot](reading-replacements-displace-each-other.md) needed a further fix.
- **Cost:** Such a record keeps its ID, and with one or two failures its slot, a minute longer.
- **Test:** `TestReplacementsThatCrashAfterReadinessAreLimited`; script scheduler/02.
