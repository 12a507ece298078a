package supervisor

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/clock"
)

const (
	// minWorkerAge is the age at which a process without an execve counts as a worker.
	minWorkerAge = 250 * time.Millisecond
	// killTimePollInterval is the time between two calls of getKillTime.
	killTimePollInterval = 250 * time.Millisecond
)

// A termination ends one listing of a tree, and the processes that the listing has missed.
type termination struct {
	tree       *processTree
	members    []member // those that may be alive
	unsignaled []member
	isListed   map[int]bool
}

// stopMembers calls getKillTime repeatedly, since an instance may extend that time.
func (t *processTree) stopMembers(ctx context.Context, members []member, getKillTime func() clock.Instant) {
	stop := termination{tree: t, isListed: map[int]bool{}}
	if signaled := t.selectSignaled(members); len(signaled) > 0 { // a second SIGTERM may abort a final save
		stop.addMembers(signaled)
		stop.unsignaled = nil
	} else {
		stop.addMembers(members)
	}
	for getKillTime() > clock.Now() || stop.addLateWorkers() {
		stop.requestExits()
		waitContext, cancel := context.WithTimeout(ctx, min(killTimePollInterval, getKillTime().Sub(clock.Now())))
		stop.members = awaitMembers(waitContext, stop.members)
		cancel()
		if ctx.Err() != nil || len(stop.members) == 0 {
			return
		}
	}
	awaitMembers(ctx, slices.DeleteFunc(stop.members, func(m member) bool { return !m.sendSignals(unix.SIGKILL) })) // the next listing has the others
}

// selectSignaled returns the members that an interrupted call of stopMembers has signaled, possibly in an earlier agent.
func (t *processTree) selectSignaled(members []member) []member {
	return slices.DeleteFunc(slices.Clone(members), func(m member) bool { return convertStartTicks(m.startTicks) > t.signaledAt })
}

// addLateWorkers is called when SIGKILL is due, and reports whether that has been postponed for them. A late worker
// looks the same as a child that saves its parent's data, so neither is signaled before.
func (t *termination) addLateWorkers() bool {
	if t.tree.postponeKill == nil {
		return false
	}
	formerCount := len(t.members)
	t.addProcesses(t.listLateWorkers())
	return len(t.members) > formerCount && t.tree.postponeKill()
}

// requestExits lists the children of each process directly before its signal. A later child may be a command of the signal's handler.
func (t *termination) requestExits() {
	if len(t.unsignaled) == 0 {
		return
	}
	startTime := clock.Now()
	for ; len(t.unsignaled) > 0; t.unsignaled = t.unsignaled[1:] {
		childPIDs, _ := listChildren(t.unsignaled[0].pid)             // what this misses is listed after the parent's exit
		if !t.unsignaled[0].sendSignals(unix.SIGTERM, unix.SIGCONT) { // a stopped process cannot handle SIGTERM
			return
		}
		t.addProcesses(childPIDs)
	}
	if t.tree.saveSignalTime != nil {
		t.tree.saveSignalTime(startTime)
	}
}

func (t *termination) addProcesses(pids []int) {
	members, _ := identifyMembers(slices.DeleteFunc(pids, func(pid int) bool { return t.isListed[pid] }), t.tree.contains) // after an error, the next listing has them
	t.addMembers(members)
}

func (t *termination) addMembers(members []member) {
	t.members, t.unsignaled = append(t.members, members...), append(t.unsignaled, members...)
	for _, m := range members {
		t.isListed[m.pid] = true
	}
}

// listLateWorkers may return the descendants of a reused PID, which addProcesses rejects.
func (t *termination) listLateWorkers() []int {
	var pids []int
	for _, m := range t.members {
		pids = append(pids, m.pid)
	}
	return slices.DeleteFunc(appendDescendants(pids), func(pid int) bool { return t.isListed[pid] || !isWorker(pid) })
}

// isWorker reports whether pid runs its parent's program and handles SIGTERM. A server may fork one before it
// handles its own signal, and then wait for it. The commands and subshells of a signal handler are not workers.
func isWorker(pid int) bool {
	stat, err := readStat(pid)
	if err != nil || stat.Flags&forkedFlag == 0 || clock.Now().Sub(convertStartTicks(stat.Starttime)) < minWorkerAge {
		return false
	}
	return hasSignalInMask(pid, "SigCgt", unix.SIGTERM)
}

// hasSignalInMask reads the row maskName of /proc/PID/status, which procfs omits.
func hasSignalInMask(pid int, maskName string, signal unix.Signal) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, row, _ := strings.Cut(string(status), "\n"+maskName+":")
	var mask uint64
	_, _ = fmt.Sscanf(row, "%x", &mask) // the row is empty once the process has been reaped
	return mask&(1<<(signal-1)) != 0
}

func killProcesses(ctx context.Context, processes []*process) {
	signalProcesses(processes, unix.SIGKILL)
	waitForExits(ctx, processes)
}
