package scheduler

import (
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// localCounts counts the instances of one service on the confirmed machines of a domain, or on one machine.
type localCounts struct{ startingCount, readyCount int32 }

func (c *localCounts) add(counted condition, sign int32) {
	switch {
	case !counted.isConfirmed:
	case counted.phase == region.PhaseStarting:
		c.startingCount += sign
	case counted.phase.IsReady():
		c.readyCount += sign
	}
}

// findLastQuarter returns the kind of a resource of which one more start would give its service over three quarters, although the
// service is ready only elsewhere. It may hang there. findExceededShare covers a service that is ready nowhere.
func (s *Scheduler) findLastQuarter(id region.InstanceID) resourceKind {
	placement := s.plan.Instances[id]
	if s.state.ReadySet().CountReady(placement.Service) == 0 || s.plan.Services[placement.Service].StartTogether != manifest.TogetherNone {
		return noResource
	}
	for needed := range s.shares.listClaims(id, startingCondition) {
		isAboveShare := func(startCount int32) bool {
			return startCount > 0 && 4*int64(startCount+1)*needed.amount > 3*needed.capacity
		}
		var counts localCounts
		switch {
		case !isAboveShare(s.services[placement.Service].startingCount):
		case needed.kind == domainResource:
			counts = s.countInDomain(placement.Service, region.DomainID(needed.resource))
		case needed.kind == machineResource && isAboveShare(int32(s.state.CountMachineStarts(placement.Machine))):
			local := s.plan.ListLocalInstances(placement.Machine, placement.Service)
			for index := 0; index < len(local) && counts.readyCount == 0; index++ {
				counts.add(s.instances[local[index]].condition, +1)
			}
		}
		if counts.readyCount == 0 && isAboveShare(counts.startingCount) && !s.isSoleUser(placement.Service, needed.resource) {
			return needed.kind
		}
	}
	return noResource
}

func (s *trackedState) countInDomain(service region.ServiceID, domain region.DomainID) localCounts {
	if s.services[service].domainCounts == nil {
		s.services[service].domainCounts = map[region.DomainID]localCounts{}
		for _, id := range s.plan.Services[service].Instances {
			s.addToDomainCounts(id, s.instances[id].condition, +1)
		}
	}
	return s.services[service].domainCounts[domain]
}

func (s *trackedState) addToDomainCounts(id region.InstanceID, counted condition, sign int32) {
	placement := s.plan.Instances[id]
	byDomain := s.services[placement.Service].domainCounts
	if byDomain == nil || counted.phase == region.PhaseIdle {
		return
	}
	for _, domain := range s.plan.GetDomainPath(placement.Machine) {
		counts := byDomain[domain]
		counts.add(counted, sign)
		byDomain[domain] = counts
	}
}
