package drill

import (
	"context"
	"fmt"
	"slices"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/rehearsal"
)

const (
	// minStallTimeout is clock time. Speed shortens the stall timeout, but neither elections nor the
	// other protocol timeouts for which a healthy recovery may wait.
	minStallTimeout = 20 * time.Second
	// ledgerTimeout bounds the wait for the ledger to catch up with the processes.
	ledgerTimeout = 10 * time.Second
)

// awaitEnd returns when the faults have been played and the run is complete or stalled.
func (d *Drill) awaitEnd(ctx context.Context) error {
	var stallDeadline, lastProgress clock.Instant
	checkEnd := func() bool {
		state := d.monitor.checkCompletion(d.monitor.getProgressTime())
		now := clock.Now()
		if state.stallDeadline != stallDeadline || d.faults.scheduledCount > 0 {
			stallDeadline, lastProgress = state.stallDeadline, now
		}
		// A fault that waits for a leader does not count if none can be elected.
		canPlayFault := len(d.faults.awaitingLeader)+len(d.faults.budgetChanges)+d.faults.applyCount > 0 && d.hasMajority()
		isStalled := now >= max(stallDeadline, lastProgress.Add(minStallTimeout))
		return state.isTrippingRepeatedly || d.faults.scheduledCount == 0 && !state.isTripDue && (isStalled || state.isComplete && !canPlayFault)
	}
	for hasEnded := false; !hasEnded; {
		if !clock.Sleep(ctx, tickInterval) {
			return fmt.Errorf("the drill was interrupted: %w", context.Cause(ctx))
		}
		if d.ctx.Err() != nil {
			return context.Cause(d.ctx)
		}
		d.execute(func() {
			// Boots and faults would be late if every check waited for the observer.
			if checkEnd() {
				d.monitor.flush()
				hasEnded = checkEnd()
			}
		})
	}
	return nil
}

// awaitLedger lets the last reports commit and the nodes that have just returned catch up, so that
// the checker sees both, and the disks and discovery show what the result shows.
func (d *Drill) awaitLedger(ctx context.Context) {
	var nodeCount, agentCount int
	d.execute(func() { nodeCount, agentCount = len(listAvailableHosts(d.nodes)), len(listAvailableHosts(d.machines)) })
	if 2*nodeCount <= len(d.nodes) || agentCount < d.monitor.getProgress().MachinesBooted {
		return // some reports cannot commit
	}
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	for {
		status, err := d.cluster.operator.GetStatus(ctx)
		if err == nil && hasCaughtUp(status, nodeCount, d.monitor.getProgress().InstancesReady) {
			return
		}
		if !clock.Sleep(ctx, tickInterval) {
			d.reportAction("the ledger nodes have not caught up with the instances after %v", ledgerTimeout)
			return
		}
	}
}

func hasCaughtUp(status *client.Status, nodeCount, readyCount int) bool {
	if status.Progress == nil || status.Progress.Instances.Ready < readyCount {
		return false
	}
	isBehind := func(node client.NodeStatus) bool { return node.CommitIndex < status.Progress.LedgerIndex }
	return len(slices.DeleteFunc(status.Nodes, isBehind)) >= nodeCount
}

func (d *Drill) finish() (result rehearsal.Result, err error) {
	d.execute(func() {
		d.lookups.StopLoad()
		d.runTick()
		d.monitor.flush()
		d.isFinished = true
		result, err = d.monitor.finish(d.config.KeepsChecking)
	})
	return result, err
}
