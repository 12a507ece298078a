# Failing replacements displaced each other from one spare slot

- **Found by:** a model testing the scheduler.
- **Symptom:** They were created again without end, past `max_attempts` and without backoff.
- **Cause:** A failed replacement frees its slot between attempts. Once another had the slot it was retired, and its count of failures with it.
- **Fix:** It stays if it has no attempt left, or while the other is starting and no machine has an unclaimed slot for it. A service that lacks a hard dependency takes no slot from a replacement that has attempts left.
- **Cost:** It notices a free slot up to 15 s late.
- **Test:** `TestFailingReplacementsDoNotDisplaceEachOther`.
