# A planned outage waited for deleted pods

- **Found by:** a model testing gated services and the handover.
- **Symptom:** `lumen stop region` never stopped their dependencies.
- **Cause:** The grant of a deleted pod closed only once the plan lacked it.
- **Fix:** Behind an open gate it also closes if it has a stop order, no `stop_command`, and fails its probe.
- **Test:** `TestUnreadyGrantWithAStopOrderDepartsBehindTheOpenGate`; script `gated/15`.
