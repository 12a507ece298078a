package coordinator

import (
	"errors"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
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

// PlanChange asks the leader to replace the plan. Its callbacks must not call the coordinator.
type PlanChange struct {
	Bundle     []byte // an encoded plan.Bundle
	Activation ledger.PlanActivation
	// FetchWindow extends the wait for the machines, which may be idle for that long.
	FetchWindow time.Duration
	// OnDistributed is called at most once, when the machines hold the plan. The change then waits for ActivatePlan.
	OnDistributed func()
	// OnFinished is called exactly once, with nil if the plan has become active.
	OnFinished func(error)
}

// planChange is the leader's progress in replicating, distributing and activating one plan.
type planChange struct {
	PlanChange
	isActivationDue bool

	proposedBytes                   int
	isHolder                        []bool // by machine
	idleTime, endTime, nextPollTime clock.Instant
}

// ChangePlan stages a plan. Grants continue meanwhile.
func (c *Coordinator) ChangePlan(change PlanChange) {
	switch {
	case !c.IsLeading():
		change.OnFinished(ErrNotLeading)
	case c.planChange != nil:
		change.OnFinished(ErrPlanChangeInProgress)
	default:
		c.planChange = &planChange{PlanChange: change, isHolder: make([]bool, len(c.state.Plan().Machines))}
	}
}

// ActivatePlan has the activation of a distributed plan proposed, unless the change to that revision has ended.
func (c *Coordinator) ActivatePlan(revision plan.Revision) {
	if change := c.planChange; change != nil && change.Activation.Revision == revision {
		change.isActivationDue = true
	}
}

// CancelPlanChange ends a change that waits for ActivatePlan with err. Its plan stays staged until the next change.
func (c *Coordinator) CancelPlanChange(revision plan.Revision, err error) {
	if change := c.planChange; change != nil && change.Activation.Revision == revision {
		c.endPlanChange(err)
	}
}

func (c *Coordinator) endPlanChange(err error) {
	if change := c.planChange; change != nil {
		c.planChange = nil
		change.OnFinished(err)
	}
}

func (p *planChange) noteHeartbeat(now clock.Instant, heartbeat *protocol.Heartbeat) {
	if p != nil && heartbeat.StagedVersion == p.Activation.Revision.Version() && !p.isHolder[heartbeat.Machine] {
		p.isHolder[heartbeat.Machine], p.idleTime = true, max(p.idleTime, now.Add(distributionIdleTimeout))
	}
}

func (p *planChange) fillBatch(now clock.Instant, batch *ledger.Batch, state *ledger.State) {
	switch {
	case p == nil:
	case p.proposedBytes < len(p.Bundle):
		end := min(p.proposedBytes+planChunkBytes, len(p.Bundle))
		batch.PlanChunk = &ledger.PlanChunk{Revision: p.Activation.Revision, Size: len(p.Bundle), Offset: p.proposedBytes, Data: p.Bundle[p.proposedBytes:end]}
		p.proposedBytes, p.idleTime, p.endTime = end, now.Add(p.FetchWindow+distributionIdleTimeout), now.Add(distributionTimeout)
	case p.isActivationDue:
		batch.PlanActivation = &p.Activation
	case now >= p.nextPollTime:
		p.nextPollTime = now.Add(distributionPollInterval)
		if now >= min(p.idleTime, p.endTime) || p.isDistributed(state) {
			p.nextPollTime = clock.Never
			p.OnDistributed()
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
func (c *Coordinator) followPlan(now clock.Instant, changes *ledger.Changes) {
	c.replaceScheduler(now, changes)
	machineCount := len(c.state.Plan().Machines)
	for len(c.liveness.machines) < machineCount {
		c.liveness.machines = append(c.liveness.machines, c.liveness.newMachineLiveness(now))
	}
	c.liveness.confirmations.grow(machineCount)
	c.inbox.registrations.grow(machineCount)
	c.inbox.heartbeats.grow(machineCount)
	c.inbox.repeatCounts = make([]int32, machineCount)
}

// forgetReusedRows also drops the queued commands for the former holders of the IDs.
func (c *Coordinator) forgetReusedRows(now clock.Instant, reused plan.ReusedRows) {
	for _, id := range reused.Machines {
		c.liveness.machines[id] = c.liveness.newMachineLiveness(now)
	}
	c.controls = slices.DeleteFunc(c.controls, func(control ledger.Control) bool {
		kind, id := control.Target.Kind, control.Target.ID
		return kind == target.Instance && slices.Contains(reused.Instances, region.InstanceID(id).Original()) ||
			kind == target.Machine && slices.Contains(reused.Machines, region.MachineID(id)) ||
			kind == target.Domain && slices.Contains(reused.Domains, region.DomainID(id)) ||
			kind == target.Service && slices.Contains(reused.Services, region.ServiceID(id))
	})
}

func (q *machineQueue[T]) grow(machineCount int) {
	addedCount := machineCount - len(q.values)
	q.values, q.isQueued = append(q.values, make([]T, addedCount)...), append(q.isQueued, make([]bool, addedCount)...)
}
