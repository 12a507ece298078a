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

// localWaitTimeout is how long a replacement waits for a dependency on its host before it tries another.
const localWaitTimeout = time.Minute

// blockages selects the machines on which an idle instance may be blocked. Both sets are by machine.
type blockages struct {
	watched  bitset.BitSet // it has an instance that may block another
	outdated bitset.BitSet // it is watched, and has changed since refreshBlockages
}

// observeMachine takes a change of an instance or a replacement on a machine.
func (b *blockages) observeMachine(machine region.MachineID, mayBlock bool) {
	if mayBlock || b.watched.Test(uint(machine)) {
		b.watched.Set(uint(machine))
		b.outdated.Set(uint(machine))
	}
}

// isStuck reports whether a declared instance is overdue, keeps failing, has used its max_attempts, or is in a group that can never form.
func (s *trackedState) isStuck(id region.InstanceID) bool {
	return s.isTroubled(id) || s.instances[id].failures > 0 && s.state.CheckRecord(id) == ledger.ReasonMaxAttempts ||
		s.instances[id].isIdle() && s.services[s.plan.Instances[id].Service].exceedsMachineLimits
}

// refreshBlockages judges the instances of the outdated machines.
func (s *Scheduler) refreshBlockages(now clock.Instant) {
	b := &s.replacer.blockages
	isStuckDependency := func(id region.InstanceID) bool {
		return s.isStuck(id) && s.softEdges.hasLocalDependent[s.plan.Instances[id].Service]
	}
	for index := range b.outdated.EachSet() {
		machine := region.MachineID(index)
		declared, isExhausted := s.plan.Machines[machine].Instances, s.hasOnlyOverdueStarts(now, machine)
		mayBlock := isExhausted || slices.ContainsFunc(declared, isStuckDependency)
		for _, id := range declared {
			if isBlocked := mayBlock && s.judgeBlockage(id, isExhausted); isBlocked != s.instances[id].isBlocked {
				s.instances[id].isBlocked = isBlocked
				s.refreshLoss(id)
			}
		}
		b.watched.SetTo(index, mayBlock)
	}
	b.outdated.ClearAll()
}

// hasOnlyOverdueStarts reports whether overdue starts hold all of a machine's max_starts.
func (s *Scheduler) hasOnlyOverdueStarts(now clock.Instant, machine region.MachineID) bool {
	if !s.state.IsMachineSaturated(machine) {
		return false
	}
	overdueCount := 0
	for _, id := range s.state.ListHosted(machine) {
		if s.getCondition(now, id).isOverdue {
			overdueCount++
		}
	}
	return overdueCount >= s.plan.Machines[machine].MaxStarts
}

// judgeBlockage reports whether an idle instance may wait indefinitely for something on its machine: for a start, if
// isExhausted, or for a hard dependency that is stuck or blocked in turn.
func (s *trackedState) judgeBlockage(id region.InstanceID, isExhausted bool) bool {
	placement, service := s.plan.Instances[id], s.plan.GetService(id)
	if s.instances[id].phase != region.PhaseIdle || service.Admission != plan.Admitted { // which also excludes cycles
		return false
	}
	if isExhausted {
		return true
	}
	return s.hasLocalDependency(placement.Machine, placement.Service, func(local region.InstanceID) bool {
		return s.isStuck(local) || s.judgeBlockage(local, isExhausted)
	})
}

// tryLeaveHost returns true if a replacement with an open gate has waited localWaitTimeout for a hard dependency on its host,
// which it might not have to wait for elsewhere. That dependency may itself wait for something that never comes.
func (s *Scheduler) tryLeaveHost(now clock.Instant, id region.InstanceID) bool {
	r, placement := &s.replacer, s.state.GetPlacement(id)
	if !s.awaitsOnMachine(placement.Machine, placement.Service) {
		return false
	}
	tracked := r.tracked[id]
	if now < tracked.localWaitEnd {
		return false
	}
	hasWaited := tracked.localWaitEnd != 0
	tracked.localWaitEnd = now.Add(s.speed.ToClock(localWaitTimeout))
	r.tracked[id] = tracked
	r.timers.Push(tracked.localWaitEnd, placement.Service)
	isReadyNowhere := func(local region.InstanceID) bool {
		return s.state.ReadySet().CountReady(s.plan.GetServiceID(local)) == 0
	}
	if !hasWaited || s.hasLocalDependency(s.plan.Instances[id.Original()].Machine, placement.Service, isReadyNowhere) {
		return false
	}
	r.hasLeftHost.Set(uint(placement.Service))
	return true
}

// awaitsOnMachine reports whether a hard dependency of service with machine scope is not ready on machine.
func (s *trackedState) awaitsOnMachine(machine region.MachineID, service region.ServiceID) bool {
	return s.hasLocalDependency(machine, service, func(id region.InstanceID) bool { return !s.instances[id].phase.IsReady() })
}

// hasLocalDependency reports whether a hard dependency of service with machine scope has an instance on machine that matches.
func (s *trackedState) hasLocalDependency(machine region.MachineID, service region.ServiceID, matches func(region.InstanceID) bool) bool {
	return slices.ContainsFunc(s.state.ListLocalEdges(service), func(id plan.EdgeID) bool {
		edge := &s.plan.Edges[id]
		return !edge.Soft && slices.ContainsFunc(s.plan.ListLocalInstances(machine, edge.To), matches)
	})
}
