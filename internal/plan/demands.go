package plan

import (
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// GetGroupSize returns the number of instances that must be able to start at once.
func (s *Service) GetGroupSize() int {
	switch s.StartTogether {
	case manifest.TogetherAll:
		return len(s.Instances)
	case manifest.TogetherQuorum:
		return s.MinReady
	default:
		return 1
	}
}

// ComputeDemands returns, by domain, the steady draw of all admitted instances plus the largest surge.
// With that much power above idle_watts, every order of starts fits, and so does any restart.
func (p *Plan) ComputeDemands() []region.Milliwatts {
	type tally struct {
		service     region.ServiceID
		memberCount int
		maxSurge    region.Milliwatts
	}
	tallies := make([]tally, len(p.Domains))
	demands := make([]region.Milliwatts, len(p.Domains))
	for _, id := range p.Order {
		service := &p.Services[id]
		for _, instance := range service.Instances {
			for _, domain := range p.GetDomainPath(p.Instances[instance].Machine) {
				counted := &tallies[domain]
				if counted.service != id {
					counted.service, counted.memberCount = id, 0
				}
				counted.memberCount = min(counted.memberCount+1, service.GetGroupSize())
				counted.maxSurge = max(counted.maxSurge, (service.StartWatts-service.GetSteadyWatts())*region.Milliwatts(counted.memberCount))
				demands[domain] += service.GetSteadyWatts()
			}
		}
	}
	for domain := range demands {
		demands[domain] += tallies[domain].maxSurge
	}
	return demands
}

// IgnoresStops reports whether no stop order can end a grant of the service. An agent may be able to signal a gated instance.
func (s *Service) IgnoresStops() bool {
	return s.Type == manifest.TypeExternal && s.MayIgnorePreemption
}
