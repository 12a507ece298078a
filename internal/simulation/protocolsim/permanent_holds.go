package protocolsim

import (
	"lumen/internal/ledger"
	"lumen/internal/measure"
	"lumen/internal/region"
	"lumen/internal/scenario"
)

// listPermanentHolds returns what Lumen must keep charged until an operator acts, since it neither
// stops a launched instance nor assumes that a silent machine is off.
func (s *simulation) listPermanentHolds() (holds measure.PermanentHolds) {
	state := s.invariants.getLatestEntry().state
	for index, placement := range s.plan.Instances {
		id, machine := region.InstanceID(index), state.GetMachine(placement.Machine)
		if s.scenario.Boot[placement.Machine] == scenario.Never && machine.Owner == ledger.OwnerScheduler && !machine.IsFenced {
			holds.Charged = append(holds.Charged, id)
		} else if s.awaitsImpossibleQuorum(id) && !s.isHung(id) {
			holds.Starting = append(holds.Starting, id)
		}
	}
	return holds
}

// awaitsImpossibleQuorum reports whether a group member started under an earlier plan, and waits
// without a start_timeout for a quorum that the last plan could not form even in an idle region.
func (s *simulation) awaitsImpossibleQuorum(id region.InstanceID) bool {
	state, service := s.invariants.getLatestEntry().state, s.plan.Instances[id].Service
	return s.emulator.GetState(id).Phase == region.PhaseStarting && state.GetInstance(id).Generation < state.PlanGeneration() &&
		s.plan.Services[service].StartTimeout == 0 && state.CountMissingMembers(service) > s.countJoinableMembers(state, service)
}

// countJoinableMembers returns how many idle members the booting machines and the start limits admit
// beside the starting members.
func (s *simulation) countJoinableMembers(state *ledger.State, id region.ServiceID) (joinableCount int) {
	service, startingCount, machineCounts := &s.plan.Services[id], 0, map[region.MachineID]int{}
	for _, member := range service.Instances {
		if state.GetInstance(member).Phase == region.PhaseStarting {
			startingCount++
			machineCounts[s.plan.Instances[member].Machine]++
		}
	}
	for _, member := range service.Instances {
		if machine := s.plan.Instances[member].Machine; state.GetInstance(member).Phase == region.PhaseIdle && s.scenario.Boot[machine] != scenario.Never {
			machineCounts[machine]++
			limit := s.plan.Machines[machine].MaxStarts
			joinableCount += countIf(limit == 0 || machineCounts[machine] <= limit)
		}
	}
	limits := []int{service.MaxStarts}
	for _, dependency := range state.ListProtectedDependencies(id) {
		limits = append(limits, s.plan.Services[dependency].MaxDependentStarts)
	}
	for _, limit := range limits {
		if limit > 0 {
			joinableCount = min(joinableCount, max(0, limit-startingCount))
		}
	}
	return joinableCount
}
