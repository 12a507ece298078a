# Blocked pods kept their dependency from restarting

- **Found by:** a model testing gated services and the handover.
- **Symptom:** A dependency died once while pods started, and never got its power back.
- **Cause:** The scheduler relied on preemption, which cannot end a start without a process or a `stop_command`.
- **Fix:** The plan marks gated services without a `stop_command`. Such a start waits unless each budget still holds the restart of one instance of any direct hard dependency, or no other surge is about to end. Under a tight budget fewer of them start at once. A stored plan gets the mark at its next change. Added instances, groups and start limits are not covered.
- **Test:** `TestStartsThatCannotBeStoppedLeaveRoomForTheirDependency`; script `gated/06`.
