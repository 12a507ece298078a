# A fault of one minute left a service without power permanently

- **Found by:** a model testing the fixes of the scheduler, and region 1,990 of the liveness search.
- **Symptom:** After 7 failed attempts a rival of the same priority took the room, and the repaired service never fitted. The fix of scheduler/06 had caused this.
- **Cause:** A crash loop yielded as soon as its backoff reached 1 min.
- **Fix:** It does so then only while a higher priority is unserved, and otherwise after `replace_after`. A fault that outlasts that still ends this way, since nothing tells it from a permanent one.
- **Cost:** Services of its own priority wait up to `replace_after` longer behind a broken one.
- **Test:** `TestCrashLoopYieldsToItsPriorityOnlyAfterReplaceAfter`; script scheduler/82.
