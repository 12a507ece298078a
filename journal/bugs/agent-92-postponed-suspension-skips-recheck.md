# A postponed suspension skipped the recheck

- **Found by:** a model testing the core.
- **Symptom:** In an overload, an instance that hung while its agent was paused stayed listed for 17 s, with a bound of 11 s.
- **Cause:** Only a suspension began a recheck, and the first heartbeat after the pause cancelled the postponed one.
- **Fix:** After a pause of over 4 s, an agent checks its instances before its next heartbeat.
- **Cost:** That heartbeat is up to 3 s later, also under a longer `--machine-timeout`.
- **Test:** `TestHeartbeatAfterALongPauseAwaitsTheRecheck`; script agent/92.
