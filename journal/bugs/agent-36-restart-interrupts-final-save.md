# An agent restart during a stop killed the final save

- **Found by:** a model testing the core.
- **Symptom:** The command of a shell's `trap` got SIGTERM at once, and the main process a second one.
- **Cause:** The record did not say that the signal had been sent.
- **Fix:** It saves the time of the signal. A resumed stop, also a stop order after a preemption, waits for the processes of that time before it signals any other. A crash between the signal and the save still repeats it.
- **Test:** `TestResumedStopRepeatsNoSignal`; script `agent/36`.
