# A launch is the agent's last check

## Problem

The manual promised that a command *runs* only within 400 ms of a check of its dependencies. An `execve` can block for any time, so four mechanisms ended a slow one:
the agent's repeated check with SIGSTOP and SIGKILL, a timer in the state holder, a watchdog process for each launch, and a pipe that killed the child when its parent died.
They caused 12 bugs. In a recovery of 40,000 real agents, 177 daemons finished their start twice, and `field/02` shows that [running programs were killed](bugs/field-02-running-program-killed.md).

No observer can decide "the call has not returned" and kill in one step. Every such guard has a window in which it kills a running program, and a starved host widens that window to seconds.
The guards also bought little: after `execve`, the dynamic loader and each page fault wait for the same disk, unchecked.

## Options

| option | result |
| --- | --- |
| Keep the guards, and tell the end of the call from `/proc` instead of the socket | Not built. It removes the reproduced cause, and keeps the window between the read and the signal, in the agent and in the holder. |
| End the promise at the call of `execve` | **Chosen.** It deletes all four mechanisms. |

## The rule

A child calls `execve` only with a permit, and compares its expiry with the clock directly before. **While a child holds a permit, its command may be running.**
The launch is therefore canceled only while the child holds none: before the first, or when the child itself requests another, which proves that the earlier one expired unused.
In every other case the process is an ordinary start, and its grant closes only after the exit of all its processes (P3).

| during a slow `execve` | result |
| --- | --- |
| A dependency goes, the view becomes stale, or a handover opens the gate | Nothing. The grant stays open. |
| A stop, preemption, shutdown or `start_timeout` | SIGTERM, which ends the call. The attempt counts as stopped, and no longer as returned. An `external` instance runs its `stop_command`, and without one cannot be stopped. |
| The agent restarts, also without its holder and state files | The next one adopts the process. It kills only a fork whose signals are still blocked, since that has never requested a permit. |
| The child's permit expires while no agent runs | It exits, and the grant is returned. |
| An earlier release's holder runs | It gets no expiry, so it kills nothing. |

The end of the call still matters for readiness: a `running` probe must not count it. The control socket shows that end at once. After 100 ms, and after an adoption, `/proc` does:
`PF_FORKNOEXEC` is cleared at the point of no return, and `cmdline` stays empty until the executable is loaded. A late answer here only delays the probes.

A drill's checker allowed a start 2 s after a `slow_launch` fault. The fault now counts until its last delayed call has returned.
