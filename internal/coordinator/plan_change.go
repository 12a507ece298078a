package coordinator

import (
	"errors"
	"time"

	"lumen/internal/clock"
	"lumen/internal/ledger"
	"lumen/internal/protocol"
	"lumen/internal/region"
	"lumen/internal/scheduler"
)

const (
	// planChunkBytes keeps an entry short enough not to delay grants or Raft heartbeats.
	planChunkBytes = 256 << 10

	// The activation waits until every confirmed machine holds the staged plan, so that no view pauses.
	// It waits no longer after distributionIdleTimeout without a new holder, or after distributionTimeout.
	distributionIdleTimeout  = 10 * time.Second
	distributionTimeout      = 2 * time.Minute
	distributionPollInterval = 50 * time.Millisecond
)

// The errors of a plan change, besides the ledger's refusals.
var (
	ErrPlanChangeInProgress = errors.New("another plan change is in progress")
	// ErrNotLeading leaves the outcome open: the activation may still commit.
	ErrNotLeading = errors.New("this node does not lead")
)

// planChange is the leader's progress in replicating, distributing and activating one plan.
type planChange struct {
	activation ledger.PlanActivation
	bundle     []byte
	finish     func(error)

	proposedBytes                   int
	isHolder                        []bool // by machine
	idleTime, endTime, nextPollTime clock.Instant
}

// ChangePlan stages bundle, an encoded plan.Bundle, and then proposes activation. Grants continue
// meanwhile. finish is called exactly once, with nil if the plan has become active.
func (c *Coordinator) ChangePlan(bundle []byte, activation ledger.PlanActivation, finish func(error)) {
	switch {
	case !c.IsLeading():
		finish(ErrNotLeading)
	case c.planChange != nil:
		finish(ErrPlanChangeInProgress)
	default:
		c.planChange = &planChange{activation: activation, bundle: bundle, finish: finish, isHolder: make([]bool, len(c.state.Plan().Machines))}
	}
}

func (c *Coordinator) endPlanChange(err error) {
	if change := c.planChange; change != nil {
		c.planChange = nil
		change.finish(err)
	}
}

func (p *planChange) noteHeartbeat(now clock.Instant, heartbeat *protocol.Heartbeat) {
	if p != nil && heartbeat.StagedVersion == p.activation.Revision.Version() && !p.isHolder[heartbeat.Machine] {
		p.isHolder[heartbeat.Machine], p.idleTime = true, now.Add(distributionIdleTimeout)
	}
}

func (p *planChange) fillBatch(now clock.Instant, batch *ledger.Batch, state *ledger.State) {
	switch {
	case p == nil:
	case p.proposedBytes < len(p.bundle):
		end := min(p.proposedBytes+planChunkBytes, len(p.bundle))
		batch.PlanChunk = &ledger.PlanChunk{Revision: p.activation.Revision, Size: len(p.bundle), Offset: p.proposedBytes, Data: p.bundle[p.proposedBytes:end]}
		p.proposedBytes, p.idleTime, p.endTime = end, now.Add(distributionIdleTimeout), now.Add(distributionTimeout)
	case now >= p.nextPollTime:
		if p.nextPollTime = now.Add(distributionPollInterval); now >= min(p.idleTime, p.endTime) || p.isDistributed(state) {
			batch.PlanActivation = &p.activation
		}
	}
}

func (p *planChange) isDistributed(state *ledger.State) bool {
	for id, isHolder := range p.isHolder {
		if !isHolder && state.GetMachine(region.MachineID(id)).Status.IsConfirmed() {
			return false
		}
	}
	return true
}

func (p *planChange) getDeadline() clock.Instant {
	if p == nil {
		return clock.Never
	}
	return p.nextPollTime
}

// followPlan adapts the coordinator to the plan that an entry has activated.
func (c *Coordinator) followPlan(now clock.Instant) {
	c.scheduler = scheduler.New(now, c.state, c.config.Scheduler)
	machineCount := len(c.state.Plan().Machines)
	for len(c.liveness.machines) < machineCount {
		c.liveness.machines = append(c.liveness.machines, machineLiveness{since: now})
	}
	c.liveness.confirmations.grow(machineCount)
	c.inbox.registrations.grow(machineCount)
	c.inbox.heartbeats.grow(machineCount)
}

func (q *machineQueue[T]) grow(machineCount int) {
	addedCount := machineCount - len(q.values)
	q.values, q.isQueued = append(q.values, make([]T, addedCount)...), append(q.isQueued, make([]bool, addedCount)...)
}
