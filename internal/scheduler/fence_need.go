package scheduler

import (
	"iter"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// CountLostMachines returns the number of machines with IsMachineLost.
func (s *admissionState) CountLostMachines() int { return int(s.silence.lost.Count()) }

// ListLostMachines yields the machines with IsMachineLost.
func (s *admissionState) ListLostMachines() iter.Seq[region.MachineID] {
	return func(yield func(region.MachineID) bool) {
		for id := range s.silence.lost.EachSet() {
			if !yield(region.MachineID(id)) {
				return
			}
		}
	}
}

// IsFenceNeeded reports whether a lost machine holds something up that its fence would release: an instance that must
// not run twice, or power that a start lacks.
func (s *Scheduler) IsFenceNeeded(machine region.MachineID) bool {
	if record := s.state.GetMachine(machine); record.IsFenced || record.IsUnaccounted {
		return !record.IsFenced
	}
	var draw region.Milliwatts
	for _, id := range s.state.ListHosted(machine) {
		placement := s.state.GetPlacement(id)
		// A removed instance that may still run delays the one that takes over from it.
		if placement.IsRemoved && s.state.GetInstance(id).Phase.IsOpen() ||
			s.plan.Services[placement.Service].GetLossPolicy() == manifest.ReplaceAfterFence && s.lacksInstances(placement.Service) {
			return true
		}
		draw += s.state.GetInstanceDraw(id) + s.state.GetPreparationDraw(id)
	}
	return draw > 0 && (s.idleCount > 0 || len(s.replacer.needs) > 0) && slices.ContainsFunc(s.plan.GetDomainPath(machine), s.isPowerShort)
}

// lacksInstances reports whether a service with replace: after_fence cannot reach min_ready without a lost machine.
func (s *admissionState) lacksInstances(service region.ServiceID) bool {
	if s.state.ReadySet().IsServiceReady(service) {
		return false
	}
	count := s.state.CountWorkingReplacements(service)
	for _, id := range s.state.ListServiceReplacements(service) {
		if !s.silence.isLost(s.plan.Instances[id.Original()].Machine) { // it displaces its original
			count--
		}
	}
	for _, id := range s.plan.Services[service].Instances {
		if !s.silence.isLost(s.plan.Instances[id].Machine) && !s.state.HasFailed(id) && !s.instances[id].isOverdue {
			count++
		}
	}
	return count < s.state.GetMinReady(service)
}

// isPowerShort reports whether a domain cannot hold all its instances in every order, or has no room for the largest start now.
func (s *admissionState) isPowerShort(domain region.DomainID) bool {
	return s.getSlack(domain) < 0 || s.state.GetDraw(domain)+s.maxStartWatts > s.state.GetBudget(domain)
}
