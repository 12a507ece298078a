# Members that ignored a stop no longer counted toward their quorum

- **Found by:** a model testing the fixes of the scheduler.
- **Symptom:** After `lumen stop` and `lumen start` of an `external` group without a `stop_command`, a member that rebooted stayed down. The fix of scheduler/37 had caused this.
- **Cause:** A stop order lasts until the grant closes, which those grants never do. The liveness search has no `external` services.
- **Fix:** A member with a stop order still counts while it is ready, or if it is `external` and has no `stop_command`.
- **Cost:** The plan marks such a service with `MayIgnorePreemption`, so under a tight budget its start waits for room for a dependency's restart, as that of a gated one does.
- **Test:** `TestMembersThatIgnoreAStopCountTowardTheQuorum`; script scheduler/51.
