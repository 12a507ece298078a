package simulation

import (
	"lumen.example/lumen.git/internal/agent/attribution"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
)

// receiveLookup takes the request of a starting process for a dependency. It is lost while the machine has no agent.
func (s *simulator) receiveLookup(grant region.Grant, dependency region.ServiceID) {
	placement := s.emulator.GetPlacement(grant.Instance)
	agent := &s.machines[placement.Machine].agent
	if agent.nonce == 0 {
		return
	}
	s.recordEvent(history.Event{
		Kind: history.DependencyLookup, Digest: uint64(dependency),
		Machine: placement.Machine, Service: placement.Service, Index: s.plan.GetOrdinal(grant.Instance), Generation: grant.Generation,
	})
	if s.cluster.primary.State().ReadySet().IsServiceReady(dependency) {
		return
	}
	suspects, hasChanged := []region.InstanceID{grant.Instance}, false
	if s.config.HidesLookupSenders {
		suspects = s.emulator.ListHosted(placement.Machine)
	}
	isOutdated := func(held region.Lookup) bool {
		return s.emulator.GetState(held.Instance) != region.InstanceState{Grant: held.Grant, Phase: region.PhaseStarting}
	}
	for _, id := range suspects {
		if suspect := s.emulator.GetState(id); suspect.Phase == region.PhaseStarting && !attribution.IsDeclared(s.plan, id, dependency) {
			lookup := region.Lookup{Grant: suspect.Grant, Service: dependency, IsIdentified: !s.config.HidesLookupSenders}
			hasChanged = agent.lookups.Add(s.now, lookup, region.LookupRepeatInterval, isOutdated) || hasChanged
		}
	}
	if hasChanged {
		agent.Lookups = agent.lookups.List()
		s.sendHeartbeat(placement.Machine)
	}
}

// removeLookups takes an instance that is ready.
func (a *agent) removeLookups(id region.InstanceID) {
	a.lookups.Delete(func(lookup region.Lookup) bool { return lookup.Instance == id })
	a.Lookups = a.lookups.List()
}
