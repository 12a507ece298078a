package supervisor

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// auxiliaryKillTimeout bounds the wait for the killed processes of an auxiliary command, which may be in uninterruptible sleep.
const auxiliaryKillTimeout = time.Second

var errProbeUnkillable = errors.New("the previous probe has not exited after SIGKILL; its disk or file system may hang")

// An auxiliarySlot admits one exec probe or stop_command of an attempt at a time, because they share a marker.
type auxiliarySlot struct {
	occupied     chan struct{}
	hasLeftovers bool // killed processes may still exist; only the occupant accesses it
}

func (a *attempt) newAuxiliaryTree() *processTree {
	tree := &processTree{marker: a.supervisor.buildMarker(a.grant), isChild: true}
	tree.marker.isAuxiliary = true
	return tree
}

func (s *auxiliarySlot) acquire(ctx context.Context) error {
	select {
	case s.occupied <- struct{}{}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (s *auxiliarySlot) release() { <-s.occupied }

// awaitEarlierProbes keeps probes from accumulating while a disk hangs.
func (a *attempt) awaitEarlierProbes(ctx context.Context) error {
	if a.auxiliary.acquire(ctx) != nil {
		return errProbeUnkillable
	}
	defer a.auxiliary.release()
	if a.auxiliary.hasLeftovers && a.newAuxiliaryTree().terminate(ctx, killAtOnce, a.logger, func() {}) != nil {
		return errProbeUnkillable
	}
	a.auxiliary.hasLeftovers = false
	return nil
}

// runLoggedCommand is runAuxiliary for a command whose output goes to the instance's log.
func (a *attempt) runLoggedCommand(ctx context.Context, arguments []string) error {
	auxiliary, err := a.awaitAuxiliaryCommand(ctx, arguments)
	if err != nil {
		return err
	}
	return a.runAuxiliary(ctx, auxiliary, a.startLoggedProcess)
}

// runAuxiliary runs an exec probe or a stop_command until it exits or ctx ends. It kills what remains of the
// command, and does not wait for that after ctx has ended.
func (a *attempt) runAuxiliary(ctx context.Context, auxiliary command, start func(context.Context, command, marker) (*process, error)) (err error) {
	if err := a.auxiliary.acquire(ctx); err != nil {
		return err
	}
	tree := a.newAuxiliaryTree()
	if tree.main, err = start(ctx, auxiliary, tree.marker); err != nil {
		a.auxiliary.hasLeftovers = true
		a.auxiliary.release()
		return err
	}
	waitForExits(ctx, []*process{tree.main})
	hasTimedOut, isExecPending := tree.isMainAlive(), tree.main.isExecPending
	_ = unix.Kill(-tree.main.pid, unix.SIGKILL) // the unreaped child keeps its group ID from reuse
	exitErrors := make(chan error, 1)
	a.supervisor.goroutines.Go(func() {
		defer a.auxiliary.release()
		// If the supervisor closes first, the next Open kills what is left.
		killContext, cancel := context.WithTimeout(a.supervisor.ctx, auxiliaryKillTimeout)
		defer cancel()
		if children.isSubreaper || hasTimedOut {
			a.auxiliary.hasLeftovers = tree.terminate(killContext, killAtOnce, a.logger, func() {}) != nil
		}
		tree.release()
		exitErrors <- tree.exitError
	})
	if hasTimedOut && isExecPending {
		return context.Cause(ctx)
	} else if hasTimedOut {
		return errors.New("the command timed out")
	}
	return <-exitErrors
}
