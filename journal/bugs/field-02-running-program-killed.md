# A late agent killed programs that had been running for seconds

- **Found by:** a recovery of 40,000 real agents, in which 177 daemons finished their start twice.
- **Symptom:** With late forks and a paused agent, 6 to 22 of 200 running daemons were killed and launched again, and no exit was logged.
- **Cause:** The agent took an open control socket for an unfinished `execve`, and killed the child when its view had become stale. A fork for another launch held a copy of that socket.
- **Fix:** [No check follows the call of `execve`](../last-check.md).
- **Cost:** A program whose `execve` is slow can begin after its dependency has gone.
- **Test:** `TestProgramRunsAlthoughItsControlSocketStaysOpen`; script `field/02`.
