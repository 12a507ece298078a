package supervisor

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
)

const searchRetryInterval = time.Second

// A processTree is the main process of a command with all its descendants.
type processTree struct {
	marker    marker
	main      *process // nil if it exited before adoption, or after release
	isChild   bool     // started by this agent process, and not adopted
	exitError error    // after the release of a child: nil for exit status 0

	signaledAt     clock.Instant       // of the SIGTERM of a stop that is being resumed
	saveSignalTime func(clock.Instant) // may be nil
	// postponeKill, if set, gives late workers time to exit. It returns false if it has done so before.
	postponeKill func() bool
}

// contains reports whether pid belongs to the tree. The session identifies a process whose limits
// were reset, but only while the main process or its zombie keeps that ID from reuse.
func (t *processTree) contains(pid int) (bool, error) {
	if t.main != nil && readSessionID(pid) == t.main.pid && (t.isChild || !t.main.hasExited()) {
		return true, nil
	}
	return t.marker.isCarriedBy(pid)
}

func (t *processTree) isMainAlive() bool { return t.main != nil && !t.main.hasExited() }

// listMembers returns sorted PIDs, which may include zombies. It may omit a process only if it
// includes one of that process's ancestors.
func (t *processTree) listMembers() ([]int, error) {
	var pids []int
	if t.isMainAlive() {
		pids = append(pids, t.main.pid)
	}
	if t.isChild && children.isSubreaper {
		orphans, err := children.findOrphans(t.contains)
		if err != nil {
			return nil, err
		}
		if pids = appendDescendants(append(pids, orphans...)); !slices.ContainsFunc(pids, isHidden) { // /proc lists no child of a hidden process
			return pids, nil
		}
	}
	marked, err := scanMarkers()
	if err != nil {
		return nil, err
	}
	return appendDescendants(append(pids, marked[t.marker]...)), nil
}

// mayHaveMembers is true if a process of the tree is alive, or if the listing fails.
func (t *processTree) mayHaveMembers() bool {
	pids, err := t.listMembers()
	if err != nil {
		return true
	}
	members, err := identifyMembers(pids, t.contains)
	return err != nil || len(members) > 0
}

// appendDescendants returns the sorted PIDs of the processes and their descendants.
func appendDescendants(pids []int) []int {
	isVisited := map[int]bool{}
	for index := 0; index < len(pids); index++ {
		if pid := pids[index]; !isVisited[pid] {
			isVisited[pid] = true
			descendants, _ := listChildren(pid) // what this misses is listed after its parent's exit
			pids = append(pids, descendants...)
		}
	}
	slices.Sort(pids)
	return slices.Compact(pids)
}

// terminate sends SIGTERM to the tree's processes, and SIGKILL from getKillTime() on. It returns nil once
// none is alive, and fails only when ctx ends. It calls onSurvivors before it signals any, and if it cannot list them.
func (t *processTree) terminate(ctx context.Context, getKillTime func() clock.Instant, logger *slog.Logger, onSurvivors func()) error {
	var exitedPIDs []int
	for ctx.Err() == nil {
		pids, err := t.listMembers()
		var members []member
		if err == nil {
			members, err = identifyMembers(pids, t.contains)
		}
		if err != nil {
			onSurvivors()
			logger.Warn("cannot list the processes of an instance; retrying", "error", err)
			clock.Sleep(ctx, searchRetryInterval)
			continue
		}
		// A process that exited after the listing may have forked first, so the last listing must
		// hold only processes that had exited before it.
		if len(members) == 0 && (len(pids) == 0 || slices.Equal(pids, exitedPIDs)) {
			return nil
		}
		if len(members) > 0 {
			onSurvivors()
			t.stopMembers(ctx, members, getKillTime)
			t.signaledAt = 0
		}
		exitedPIDs = pids
	}
	return ctx.Err()
}

// release closes the handle of the main process, and reports whether it is known to have exited
// with status 0.
func (t *processTree) release() (hasSucceeded bool) {
	if t.main == nil {
		return false
	}
	if t.isChild {
		t.exitError = children.release(t.main.pid)
		hasSucceeded = t.exitError == nil
	}
	t.main.close()
	t.main = nil
	return hasSucceeded
}

func killAtOnce() clock.Instant { return 0 }

func waitForExits(ctx context.Context, processes []*process) {
	for _, p := range processes {
		select {
		case <-p.exited:
		case <-ctx.Done():
		}
	}
}
