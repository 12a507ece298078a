package supervisor

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// With hidepid, /proc hides from an agent without root even the processes of its own user that are not dumpable.

// isHidden reports whether pid exists although /proc does not show it.
func isHidden(pid int) bool {
	_, err := readStat(pid)
	return (isGone(err) || isDenied(err)) && readSessionID(pid) >= 0
}

// processTraits stand in for the start time of a hidden process, to detect a reused PID.
type processTraits struct {
	marker    marker
	sessionID int
}

func readTraits(pid int) processTraits {
	m, _ := readMarker(pid) // that of a set-user-ID program may be unreadable
	return processTraits{m, readSessionID(pid)}
}

// isHiddenMainProcess accepts a session leader without a readable marker only if the agent may signal it.
func isHiddenMainProcess(pid int, expected marker) bool {
	traits := readTraits(pid)
	return traits.sessionID == pid && (traits.marker == expected || traits.marker == marker{} && canSignal(pid))
}

// canSignal is false for the ID of a thread.
func canSignal(pid int) bool { return unix.Tgkill(pid, pid, 0) == nil }

// listProcesses tries every PID if /proc hides processes, and then omits those that the agent cannot signal.
func listProcesses() (pids []int, _ error) {
	const initPID = 1
	if !isHidden(initPID) {
		return listNumericEntries("/proc")
	}
	for pid, maxPID := initPID+1, findMaxPID(); pid <= maxPID; pid++ {
		if canSignal(pid) {
			pids = append(pids, pid)
		}
	}
	return pids, nil
}

// findMaxPID saves millions of system calls until the PIDs have wrapped around, as in a cold start.
func findMaxPID() int {
	const kernelLimit = 1 << 22      // PID_MAX_LIMIT
	proc, _ := procfs.NewDefaultFS() // the reads show a failure
	stat, statErr := proc.Stat()
	limits, limitErr := proc.SysctlInts("kernel.pid_max")
	lastPIDs, lastErr := proc.SysctlInts("kernel.ns_last_pid")
	switch {
	case limitErr != nil: // /proc has subset=pid
		return kernelLimit
	case statErr != nil || lastErr != nil || int(stat.ProcessCreated) >= limits[0]/2: // failed forks take PIDs too
		return limits[0]
	default:
		return lastPIDs[0]
	}
}
