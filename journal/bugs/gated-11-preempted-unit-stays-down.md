# A unit that Lumen had stopped never started again

- **Found by:** a model testing gated services and the handover.
- **Symptom:** After a preemption or a `start_timeout`, the recovery stalled.
- **Cause:** `Restart=` does not follow `systemctl stop`.
- **Fix:** After such a stop the agent queues `systemctl start` for the unit, which then waits for a new grant.
- **Test:** `TestUnitStartsAgainAfterItsStartTimeout`; script `gated/11`.
