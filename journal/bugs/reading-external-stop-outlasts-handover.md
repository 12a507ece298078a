# The stop_command of an external instance was repeated after a handover

- **Found by:** a model reading the code.
- **Symptom:** Once it succeeded, it stopped the process that the normal scheduler ran by then.
- **Cause:** A handover left the order for the open grant, and the agent never asked again.
- **Fix:** From entry version 3, a handover withdraws that order, unless the instance is removed or must not run beside its replacement. Behind an open gate, the agent repeats the command only while a fresh view has the order. Otherwise [probes resume](agent-37-handover-kills-external-daemon.md). A run in progress is not interrupted, since it may be saving data.
- **Cost:** Behind an open gate, the retries wait while the agent has no fresh view.
- **Test:** `TestObsoleteStopCommandIsNotRepeated`, `TestHandoverWithdrawsTheStopOfAnExternalInstance`; script `agent/91`.
