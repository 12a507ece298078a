# A stop does not end a blocked external launch

- **Found by:** a model testing the agent.
- **Symptom:** The command ran after `lumen stop`.
- **Cause:** Without a `stop_command` the order was dropped.
- **Fix:** A stop or preemption always cancels a launch in progress.
- **Test:** `TestOrderCancelsBlockedLaunchWithoutStopCommand`; script `agent/16`.
