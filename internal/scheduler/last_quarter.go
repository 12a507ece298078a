package scheduler

import "lumen.example/lumen.git/internal/base/region"

// takesLastQuarter reports whether one more start would give the starts of one service over three quarters of a
// resource. A ready instance elsewhere does not show that these will finish.
func (s *Scheduler) takesLastQuarter(id region.InstanceID, needed claim) bool {
	placement := s.plan.Instances[id]
	isAbove := func(startCount int) bool {
		return startCount > 0 && 4*int64(startCount+1)*needed.amount > 3*needed.capacity
	}
	if !isAbove(int(s.services[placement.Service].startingCount)) {
		return false
	}
	if needed.kind != machineResource {
		return isAbove(s.shares.countStarts(placement.Service, needed.resource)) && !s.isSoleUser(placement.Service, needed.resource)
	}
	if !isAbove(s.state.CountMachineStarts(placement.Machine)) {
		return false
	}
	startCount := 0
	for _, local := range s.plan.ListLocalInstances(placement.Machine, placement.Service) {
		switch phase := s.instances[local].phase; {
		case phase.IsReady():
			return false
		case phase == region.PhaseStarting:
			startCount++
		}
	}
	return isAbove(startCount) && !s.isSoleUser(placement.Service, needed.resource)
}

// countStarts returns the starts of a service on confirmed machines that claim a domain or a dependency.
func (s *shares) countStarts(service region.ServiceID, resource resourceID) int {
	if s.startCounts[service] == nil {
		s.startCounts[service] = map[resourceID]int32{}
		for _, id := range s.plan.Services[service].Instances {
			s.addStart(id, s.instances[id].condition, +1)
		}
	}
	return int(s.startCounts[service][resource])
}

func (s *shares) addStart(id region.InstanceID, counted condition, sign int32) {
	counts := s.startCounts[s.plan.Instances[id].Service]
	if counts == nil || counted.phase != region.PhaseStarting || !counted.isConfirmed {
		return
	}
	for held := range s.listClaims(id, counted) {
		if held.kind != machineResource {
			counts[held.resource] += sign
		}
	}
}
