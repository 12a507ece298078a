# Resumed probes were skipped by a recheck

- **Found by:** a model testing the core.
- **Symptom:** After `STOPPING=1` and a withdrawn stop, a successor that exited during a suspension was listed again for 10 s.
- **Cause:** The fix of agent/40 resumed the probes of an attempt that was marked as never ready again.
- **Fix:** `STOPPING=1` no longer sets that mark.
- **Test:** `TestProbesResumeOnceAnAnnouncedAndWithdrawnStopHasEnded`; script agent/93.
