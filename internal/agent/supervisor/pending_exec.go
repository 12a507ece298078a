package supervisor

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/manifest"
)

// forkedFlag is PF_FORKNOEXEC in the flags of /proc/PID/stat. An execve clears it at its point of no return.
const forkedFlag = 0x40

// awaitExec keeps the probes from judging a main process whose execve may be in progress. Otherwise that is an
// ordinary start, and mustStop is as in monitor.
func (a *attempt) awaitExec(ctx context.Context) (canProbe, mustStop bool) {
	if !a.record.IsLaunchPending || a.record.WasReady {
		return true, false
	}
	a.noteLaunchWait("the execve of its executable")
	defer a.noteLaunchWait("")
	for main := a.tree.main; ; {
		hasTimedOut := a.record.TimeoutAt != 0 && clock.Now() >= max(a.record.TimeoutAt, a.record.StartedAt.Add(minLaunchTimeout))
		isComplete := hasCompletedExec(main.pid)
		switch {
		case main.hasExited(): // if it is adopted and did run, only the count of one failure is lost
			a.hasNotRun = a.spec.Type == manifest.TypeDaemon && (!a.tree.isChild || !hasChildExecuted(main.pid))
			a.record.StartedAt = clock.Now()
			return a.isExternal() && !a.wasLaunchAbandoned(), false
		case isComplete:
			a.completeLaunch()
			return true, false
		case hasTimedOut:
			a.logger.Warn("stopping an instance whose execve has not returned", "start_timeout", a.spec.StartTimeout)
			return false, true
		}
		select {
		case <-ctx.Done():
			return false, false
		case <-a.stopRequested.done:
			return false, true
		case <-a.getPreemptionRequest():
			a.acceptPreemption()
			return false, true
		case request := <-a.rechecks:
			request.checked.set()
		case <-main.exited:
		case <-time.After(execPollInterval):
		}
	}
}

// hasExecuted reports whether a process or zombie has passed the point of no return of an execve since its fork.
func hasExecuted(pid int) bool {
	stat, err := readStat(pid)
	return err == nil && stat.Flags&forkedFlag == 0
}

// hasChildExecuted is hasExecuted for a child that has not been reaped. With hidepid, a child vanishes
// from /proc when it executes a set-user-ID or unreadable program.
func hasChildExecuted(pid int) bool {
	stat, err := readStat(pid)
	return isGone(err) || isDenied(err) || err == nil && stat.Flags&forkedFlag == 0
}

// hasCompletedExec reports whether the execve of a main process, and of the command of a wrapper, has loaded its program.
// The kernel reads the executable also after the point of no return, and publishes the arguments last.
func hasCompletedExec(pid int) bool {
	stat, err := readStat(pid)
	switch {
	case err != nil:
		return isGone(err) || isDenied(err) // as in hasChildExecuted
	case stat.Flags&forkedFlag != 0:
		return false
	case len(readCommandLine(pid)) == 0:
		return stat.State == "Z" // its other threads may still run
	case isWrapper(pid):
		childPIDs, _ := listChildren(pid) // the caller asks again
		return slices.ContainsFunc(childPIDs, hasCompletedExec)
	}
	return true
}

// readCommandLine returns nothing after an exit.
func readCommandLine(pid int) []byte {
	arguments, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	return arguments
}
