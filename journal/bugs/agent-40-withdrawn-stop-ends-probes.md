# STOPPING=1 ended the probes after a withdrawn stop

- **Found by:** a model testing the fixes.
- **Symptom:** The successor that the normal scheduler started was not listed until the next boot.
- **Cause:** `STOPPING=1` ends the probes of a grant, and since [an earlier fix](agent-37-handover-kills-external-daemon.md) a withdrawn stop leaves the grant open.
- **Fix:** After a withdrawn stop, probes resume once no process of the grant is alive.
- **Cost:** Until then, the agent lists those processes each second.
- **Test:** `TestProbesResumeOnceAnAnnouncedAndWithdrawnStopHasEnded`; script agent/40.
