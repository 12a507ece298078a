# A silent relay suspended healthy machines

- **Found by:** a model checking a record of lookups under faults.
- **Symptom:** After one late timer, or in its first 10 s, an agent stayed with a paused relay for over 4 s.
- **Cause:** Its timeouts grew by up to 10 s, while that of its machine stayed 4 s.
- **Fix:** Lateness still excuses slow replies. It no longer excuses 2.25 s without any reply, or replies that report no leader for as long. A relay forwards a late heartbeat at once.
- **Not fixed:** Full links with 18% of loss on all three candidates can still suspend a healthy machine.
- **Cost:** On an overloaded host an agent dials the other candidates sooner.
- **Why the simulation missed it:** Needless suspensions are checked only for chosen faults, of which none made an agent late. One now does.
- **Test:** `TestLateAgentLeavesAFailedRelayBeforeItIsSuspended`, `TestLateHeartbeatIsForwardedAtOnce`; script `record/08`.
