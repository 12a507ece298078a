package protocolsim

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/measure"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

// listUnobstructed returns the instances that are not ready and can become so.
func (s *simulation) listUnobstructed() []region.InstanceID {
	return slices.DeleteFunc(s.observer.ListUnobstructed(s.listLastingHolds()), s.emulator.AwaitsDependency)
}

// listLastingHolds adds to listPermanentHolds the processes that wait for a hard dependency, unless some of what they wait
// for could start in their absence.
func (s *simulation) listLastingHolds() measure.PermanentHolds {
	holds, isAwaited := s.listPermanentHolds(), make([]bool, len(s.plan.Services))
	var waiters []region.InstanceID
	for _, id := range s.listEmulatedInstances() {
		if int(id.Original()) < len(s.plan.Instances) && s.emulator.AwaitsDependency(id) {
			waiters = append(waiters, id)
			s.markHardDependencies(s.plan.GetServiceID(id), isAwaited)
		}
	}
	unobstructed := slices.DeleteFunc(s.observer.ListUnobstructed(holds), s.emulator.AwaitsDependency)
	if len(waiters) == 0 || slices.ContainsFunc(unobstructed, func(id region.InstanceID) bool { return isAwaited[s.plan.Instances[id].Service] }) {
		return holds
	}
	for _, id := range waiters {
		switch {
		case s.plan.GetService(id.Original()).StartTimeout > 0 || slices.Contains(holds.Starting, id):
		case id.IsReplacement():
			holds.Replacements = append(holds.Replacements, topology.Replacement{Service: s.plan.GetServiceID(id), Ordinal: s.plan.GetOrdinal(id), Machine: s.emulator.GetPlacement(id).Machine})
		default:
			holds.Starting = append(holds.Starting, id)
		}
	}
	return holds
}

func (s *simulation) markHardDependencies(service region.ServiceID, isMarked []bool) {
	for _, id := range s.plan.Services[service].Dependencies {
		if edge := s.plan.Edges[id]; !edge.Soft && !isMarked[edge.To] {
			isMarked[edge.To] = true
			s.markHardDependencies(edge.To, isMarked)
		}
	}
}

// listPermanentHolds returns what Lumen must keep charged until an operator acts, since it neither
// stops a launched instance nor assumes that a silent machine is off.
func (s *simulation) listPermanentHolds() (holds measure.PermanentHolds) {
	state := s.invariants.getLatestEntry().state
	for index, placement := range s.plan.Instances {
		id, machine := region.InstanceID(index), state.GetMachine(placement.Machine)
		if s.scenario.Boot[placement.Machine] == scenario.Never && machine.Owner == ledger.OwnerScheduler && !machine.IsFenced {
			holds.Charged = append(holds.Charged, id)
		} else if s.awaitsImpossibleQuorum(id) && !s.isHung(id) || s.isHeldForWholeGroup(id) {
			holds.Starting = append(holds.Starting, id)
		}
	}
	return holds
}

// isHeldForWholeGroup reports whether an instance is a missing member of a start_together: all group that cannot
// form. The manifest then asks that its capacity be held, until an operator fences a machine or stops the group.
func (s *simulation) isHeldForWholeGroup(id region.InstanceID) bool {
	service := s.plan.GetService(id)
	return service.StartTogether == manifest.TogetherAll && !s.emulator.GetState(id).Phase.IsOpen() &&
		slices.ContainsFunc(service.Instances, s.awaitsImpossibleQuorum)
}

// awaitsImpossibleQuorum reports whether a group member started under an earlier plan, and waits
// without a start_timeout for a quorum that the last plan cannot form, whatever the order of starts.
func (s *simulation) awaitsImpossibleQuorum(id region.InstanceID) bool {
	state, service := s.invariants.getLatestEntry().state, s.plan.Instances[id].Service
	return s.emulator.GetState(id).Phase == region.PhaseStarting && state.GetInstance(id).Generation < state.PlanGeneration() &&
		s.plan.Services[service].StartTimeout == 0 && state.CountMissingMembers(service) > s.countJoinableMembers(state, service)
}

// countJoinableMembers returns how many idle members the plan, the booting machines and the start limits
// admit beside the starting members and the hung starts.
func (s *simulation) countJoinableMembers(state *ledger.State, id region.ServiceID) (joinableCount int) {
	service := &s.plan.Services[id]
	if service.Admission != plan.Admitted {
		return 0
	}
	var holders []plan.Instance
	for index, other := range s.plan.Instances {
		if otherID := region.InstanceID(index); s.isHung(otherID) || other.Service == id && state.GetInstance(otherID).Phase == region.PhaseStarting {
			holders = append(holders, other)
		}
	}
	isFull := func(limit int, counts func(holder plan.Instance) bool) bool {
		heldCount := 0
		for _, holder := range holders {
			heldCount += countIf(counts(holder))
		}
		return limit > 0 && heldCount >= limit
	}
	hasFullDependentLimit := func(dependency region.ServiceID) bool {
		return isFull(s.plan.Services[dependency].MaxDependentStarts, func(holder plan.Instance) bool {
			return slices.Contains(state.ListProtectedDependencies(holder.Service), dependency)
		})
	}
	for _, member := range service.Instances {
		placement := s.plan.Instances[member]
		if state.GetInstance(member).Phase == region.PhaseIdle && s.scenario.Boot[placement.Machine] != scenario.Never &&
			!isFull(s.plan.Machines[placement.Machine].MaxStarts, func(holder plan.Instance) bool { return holder.Machine == placement.Machine }) &&
			!isFull(service.MaxStarts, func(holder plan.Instance) bool { return holder.Service == id }) &&
			!slices.ContainsFunc(state.ListProtectedDependencies(id), hasFullDependentLimit) {
			holders, joinableCount = append(holders, placement), joinableCount+1
		}
	}
	return joinableCount
}
