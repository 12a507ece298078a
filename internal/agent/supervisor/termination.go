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

// workerSearchInterval is the time between two searches for late workers, and the age at which a
// process without an execve counts as one.
const workerSearchInterval = 250 * time.Millisecond

// A termination ends one listing of a tree, and the processes that the listing has missed.
type termination struct {
	tree      *processTree
	processes []*process
	isListed  map[int]bool
}

// stopMembers closes members. It calls getKillTime repeatedly, since an instance may extend that time.
func (t *processTree) stopMembers(ctx context.Context, members []*process, getKillTime func() clock.Instant) {
	stop := termination{tree: t, processes: members, isListed: map[int]bool{}}
	defer func() { closeProcesses(stop.processes) }()
	for _, member := range members {
		stop.isListed[member.pid] = true
	}
	for signaledCount := 0; getKillTime() > clock.Now(); stop.addProcesses(stop.listLateWorkers()) {
		for ; signaledCount < len(stop.processes); signaledCount++ {
			stop.requestExit(stop.processes[signaledCount])
		}
		waitContext, cancel := context.WithTimeout(ctx, min(workerSearchInterval, getKillTime().Sub(clock.Now())))
		waitForExits(waitContext, stop.processes)
		hasTimedOut := waitContext.Err() != nil
		cancel()
		if ctx.Err() != nil || !hasTimedOut {
			return
		}
	}
	killProcesses(ctx, stop.processes)
}

// requestExit lists the children directly before the signal. A later child may be a command of the signal's handler.
func (t *termination) requestExit(p *process) {
	childPIDs, _ := listChildren(p.pid) // what this misses is listed after the exit of p
	p.sendSignal(unix.SIGTERM)
	p.sendSignal(unix.SIGCONT) // a stopped process cannot handle SIGTERM
	t.addProcesses(childPIDs)
}

func (t *termination) addProcesses(pids []int) {
	for _, pid := range pids {
		if t.isListed[pid] {
			continue
		}
		if p, _ := openProcess(pid, t.tree.contains); p != nil { // after an error, the next listing has it
			t.processes, t.isListed[pid] = append(t.processes, p), true
		}
	}
}

func (t *termination) listLateWorkers() []int {
	var livePIDs []int
	for _, p := range t.processes {
		if !p.hasExited() {
			livePIDs = append(livePIDs, p.pid)
		}
	}
	return slices.DeleteFunc(appendDescendants(livePIDs), func(pid int) bool { return t.isListed[pid] || !isWorker(pid) })
}

// isWorker reports whether pid runs its parent's program and handles SIGTERM. A server may fork one before it
// handles its own signal, and then wait for it. The commands and subshells of a signal handler are not workers.
func isWorker(pid int) bool {
	stat, err := readStat(pid)
	if err != nil || stat.Flags&forkedFlag == 0 || clock.Now().Sub(convertStartTicks(stat.Starttime)) < workerSearchInterval {
		return false
	}
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)) // procfs omits the signal masks
	_, row, _ := strings.Cut(string(status), "\nSigCgt:")
	var caughtSignals uint64
	_, _ = fmt.Sscanf(row, "%x", &caughtSignals) // the row is empty after an exit
	return caughtSignals&(1<<(unix.SIGTERM-1)) != 0
}

func killProcesses(ctx context.Context, processes []*process) {
	signalProcesses(processes, unix.SIGKILL)
	waitForExits(ctx, processes)
}
