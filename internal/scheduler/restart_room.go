package scheduler

import (
	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/region"
)

// serviceDomains has, for the services that blocksDependencyRestart has needed, the domains above their instances.
type serviceDomains map[region.ServiceID]*bitset.BitSet

func (s *Scheduler) getServiceDomains(id region.ServiceID) *bitset.BitSet {
	if s.wave.serviceDomains[id] == nil {
		domains := &bitset.BitSet{}
		for _, instance := range s.plan.Services[id].Instances {
			for _, domain := range s.plan.GetDomainPath(s.plan.Instances[instance].Machine) {
				domains.Set(uint(domain))
			}
		}
		if s.wave.serviceDomains == nil {
			s.wave.serviceDomains = serviceDomains{}
		}
		s.wave.serviceDomains[id] = domains
	}
	return s.wave.serviceDomains[id]
}

// blocksDependencyRestart reports whether a start that no preemption can end would leave a hard dependency too little power to start
// again. Were that dependency to die, neither could become ready. A start is exempt where no surge is expected to end.
func (s *Scheduler) blocksDependencyRestart(id region.InstanceID) bool {
	service := s.plan.GetService(id)
	if !service.MayIgnorePreemption {
		return false
	}
	for _, domain := range s.plan.GetDomainPath(s.plan.Instances[id].Machine) {
		if int64(s.shares.surge[domain]) <= s.shares.stuck[domain] {
			continue
		}
		remainingWatts := s.state.GetBudget(domain) - s.state.GetDraw(domain) - service.StartWatts
		for _, edgeID := range service.Dependencies {
			edge := s.plan.Edges[edgeID]
			if !edge.Soft && getSurgeWatts(&s.plan.Services[edge.To]) > remainingWatts && s.getServiceDomains(edge.To).Test(uint(domain)) {
				return true
			}
		}
	}
	return false
}
