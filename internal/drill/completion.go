package drill

import (
	"context"
	"fmt"
	"time"

	"lumen/internal/clock"
	"lumen/internal/rehearsal"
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
	for hasEnded := false; !hasEnded; {
		if !sleep(ctx, tickInterval) {
			return fmt.Errorf("the drill was interrupted: %w", context.Cause(ctx))
		}
		if d.ctx.Err() != nil {
			return context.Cause(d.ctx)
		}
		d.execute(func() {
			d.monitor.flush()
			isComplete, deadline := d.monitor.checkCompletion()
			now := clock.Now()
			if deadline != stallDeadline || d.faults.scheduledCount > 0 {
				stallDeadline, lastProgress = deadline, now
			}
			// A fault that waits for a leader does not count if none can be elected.
			canPlayFault := len(d.faults.awaitingLeader)+len(d.faults.budgetChanges) > 0 && d.hasMajority()
			isStalled := now >= max(stallDeadline, lastProgress.Add(minStallTimeout))
			hasEnded = d.faults.scheduledCount == 0 && (isStalled || isComplete && !canPlayFault)
		})
	}
	return nil
}

// awaitLedger lets the last reports commit, so that the disks and discovery show what the result
// shows. Reports of a machine whose agent is unavailable cannot commit.
func (d *Drill) awaitLedger(ctx context.Context) {
	canCatchUp := false
	d.execute(func() {
		canCatchUp = d.hasMajority() && len(listAvailableHosts(d.machines)) == d.monitor.getProgress().MachinesBooted
	})
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	for ; canCatchUp; canCatchUp = sleep(ctx, tickInterval) {
		status, err := d.cluster.operator.GetStatus(ctx)
		if err == nil && status.Progress != nil && status.Progress.Instances.Ready >= d.monitor.getProgress().InstancesReady {
			return
		}
	}
}

func (d *Drill) finish() (result rehearsal.Result, err error) {
	d.execute(func() {
		d.lookups.stopLoad()
		d.runTick()
		d.isFinished = true
		result, err = d.monitor.finish()
	})
	return result, err
}
