package scheduler

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

// progressCheckInterval is the scenario time after which a target that was on time is checked again.
const progressCheckInterval = time.Second

// softClocks has one soft_timeout clock for each target, so that a missing dependency delays a chain of
// dependents once, and not once for each of them.
type softClocks struct {
	startTimes      []clock.Instant               // by target; clock.Never while it is ready, or no dependent has waited
	localStartTimes map[localTarget]clock.Instant // the same for edges with machine scope
	recovery        ledger.Moment                 // in which they started
}

func newSoftClocks(state *ledger.State) softClocks {
	return softClocks{slices.Repeat([]clock.Instant{clock.Never}, len(state.Plan().Services)), map[localTarget]clock.Instant{}, state.RecoveryStart()}
}

func (c *softClocks) observe(state *ledger.State, changes *ledger.Changes) {
	// A pause or an outage has given no target a chance to start.
	if changes.ModeChanged || c.recovery != state.RecoveryStart() {
		*c = newSoftClocks(state)
	}
	c.dropLocalClocks(state, changes)
	for _, target := range changes.Services {
		if state.ReadySet().IsServiceReady(target) {
			c.startTimes[target] = clock.Never
		}
	}
}

// joinClock starts the clock of an edge's target, unless it runs or the target is ready. It returns when the
// dependent's soft_timeout passes on that clock, or clock.Never.
func (e *softEdges) joinClock(now clock.Instant, edge plan.Edge) clock.Instant {
	if !edge.Soft || edge.MachineScope || e.state.ReadySet().IsServiceReady(edge.To) {
		return clock.Never
	}
	startTime := &e.clocks.startTimes[edge.To]
	*startTime = min(*startTime, now)
	return e.getSharedDeadline(edge)
}

// getSharedDeadline returns when the dependent's soft_timeout passes on the clock of an edge's target, or clock.Never.
func (e *softEdges) getSharedDeadline(edge plan.Edge) clock.Instant {
	if startTime := e.clocks.startTimes[edge.To]; startTime != clock.Never {
		return startTime.Add(e.speed.ToClock(e.plan.Services[edge.From].SoftTimeout))
	}
	return clock.Never
}

// progressSearch finds the services that are on their way to min_ready. It is valid until the scheduler's state changes.
type progressSearch struct {
	scheduler           *Scheduler
	now                 clock.Instant
	isVisited, isOnTime bitset.BitSet
	expectations        *expectations // nil until it is needed
}

// hasTimelyStart reports whether a service, or anything that it waits for, has a start that is not overdue.
func (p *progressSearch) hasTimelyStart(id region.ServiceID) bool {
	if !p.isVisited.Test(uint(id)) {
		p.isVisited.Set(uint(id))
		if len(p.scheduler.listMissingDependencies(id)) > 0 { // its own starts may only be waiting
			p.isOnTime.SetTo(uint(id), p.scheduler.services[id].timelyCount > 0 || p.scheduler.awaitsTimelyDependencies(id, p))
		} else {
			p.isOnTime.SetTo(uint(id), p.scheduler.services[id].timelyCount > 0 || p.hasTimelyPreparation(id) || p.hasTimelyReplacement(id) || p.waitsForTimelyStart(id))
		}
	}
	return p.isOnTime.Test(uint(id))
}

func (p *progressSearch) hasTimelyPreparation(service region.ServiceID) bool {
	return p.scheduler.preparer != nil && p.scheduler.preparer.services[service].timelyCount > 0
}

func (p *progressSearch) hasTimelyReplacement(service region.ServiceID) bool {
	return slices.ContainsFunc(p.scheduler.state.ListServiceReplacements(service), func(id region.InstanceID) bool {
		tracked := p.scheduler.replacer.tracked[id]
		return tracked.record.Phase == region.PhaseStarting && !tracked.isOverdue(p.now) && p.scheduler.judgeReplacementLoss(p.now, id) == notLost
	})
}

func (p *progressSearch) waitsForTimelyStart(id region.ServiceID) bool {
	s := p.scheduler
	service, ready := &s.services[id], s.state.ReadySet()
	if service.overdueCount > 0 || s.state.IsServiceFailed(id) || int(service.idleCount)+len(s.replacer.needs[id].pending)+ready.CountReady(id) < s.state.GetMinReady(id) {
		return false
	}
	// An open gate leaves the next wave to wait for, or the capacity that other starts hold.
	return (service.isGateOpen && (s.needsPass || s.timelyCount > 0) || p.awaitsOnlyDueWaivers(id)) && p.hasEnoughStartable(id) || p.awaitsOnlyHeartbeats(id) ||
		slices.ContainsFunc(s.plan.Services[id].Dependencies, func(edge plan.EdgeID) bool {
			dependency := s.plan.Edges[edge].To
			return s.state.GetWaiver(edge) == ledger.NotWaived && !ready.IsServiceReady(dependency) && p.hasTimelyStart(dependency)
		})
}

// awaitsOnlyDueWaivers reports whether the gate of a service opens with the waivers of this batch, or of its next check.
// It may also report a service whose soft dependency is on time.
func (p *progressSearch) awaitsOnlyDueWaivers(id region.ServiceID) bool {
	s := p.scheduler
	wait := &s.softEdges.waits[id]
	return wait.isWaiting && wait.deadline != clock.Never && !s.services[id].isGateOpen && !slices.ContainsFunc(s.plan.Services[id].Dependencies, func(edgeID plan.EdgeID) bool {
		edge := s.plan.Edges[edgeID]
		return !edge.MachineScope && s.isMissing(edge.To) && s.state.GetWaiver(edgeID) == ledger.NotWaived && !s.state.IsServiceFailed(edge.To) &&
			p.now < min(wait.deadline, s.softEdges.getSharedDeadline(edge)) && !s.isDeadlocked(edgeID, nil)
	})
}

// hasEnoughStartable reports whether a service reaches min_ready without the instances that are not expected to start, or are blocked on their machines.
func (p *progressSearch) hasEnoughStartable(id region.ServiceID) bool {
	s := p.scheduler
	if p.expectations == nil {
		p.expectations = newExpectations(s.state)
	}
	missingCount := s.state.GetMinReady(id) - s.state.ReadySet().CountReady(id) - len(s.replacer.needs[id].pending)
	for _, instance := range s.plan.Services[id].Instances {
		if tracked := &s.instances[instance]; missingCount > 0 && tracked.isIdle() && !tracked.isBlocked && p.expectations.isExpected(instance) {
			missingCount--
		}
	}
	return missingCount <= 0
}

// awaitsOnlyHeartbeats reports whether a gate is closed only because a new leader has yet to hear the ready dependencies.
func (p *progressSearch) awaitsOnlyHeartbeats(id region.ServiceID) bool {
	s := p.scheduler
	return s.state.CheckGate(id).Reason == ledger.ReasonDependency && !slices.ContainsFunc(s.plan.Services[id].Dependencies, func(edge plan.EdgeID) bool {
		return !s.plan.Edges[edge].MachineScope && s.state.GetWaiver(edge) == ledger.NotWaived && !s.state.ReadySet().IsServiceReady(s.plan.Edges[edge].To)
	})
}
