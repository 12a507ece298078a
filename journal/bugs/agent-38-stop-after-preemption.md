# A stop after a preemption sent no SIGTERM

- **Found by:** a model testing the fixes of the agent.
- **Symptom:** An instance that had ignored the signal of a preemption got only SIGKILL. The fix of agent/36 had caused this.
- **Cause:** The stop counted as a resumed one, which repeats no signal.
- **Fix:** A stop order after a preemption begins anew.
- **Cost:** As in `fef1084`, that signal also reaches a save that the preemption began.
- **Test:** `TestStopOrderRepeatsTheSIGTERMOfAPreemption`; script agent/38.
