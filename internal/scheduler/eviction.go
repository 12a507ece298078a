package scheduler

import (
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// evictReplacements stops the replacements of a service that conflict with the plan. One that min_ready needs, and that may
// run twice, first gets the time of one start for its successor to become ready elsewhere.
func (s *Scheduler) evictReplacements(now clock.Instant, service region.ServiceID) {
	r, ids := &s.replacer, s.state.ListServiceReplacements(service)
	surplusCount := s.state.ReadySet().CountReady(service) - s.state.GetMinReady(service)
	for _, id := range ids {
		if s.state.GetInstance(id).IsStopping() && s.isServing(id) {
			surplusCount--
		}
	}
	for _, id := range ids {
		if !s.state.CanEvict(id) {
			continue
		}
		tracked := r.tracked[id]
		if tracked.evictionTime == 0 {
			tracked.evictionTime = now.Add(s.GetOverdueDelay(service))
			r.tracked[id] = tracked
			r.timers.Push(tracked.evictionTime, service)
		}
		if s.isServing(id) {
			if surplusCount <= 0 && now < tracked.evictionTime && s.plan.Services[service].GetLossPolicy() == manifest.ReplaceAlways {
				continue
			}
			surplusCount--
		}
		r.commands.Evictions = append(r.commands.Evictions, id)
	}
}

func (s *trackedState) isServing(id region.InstanceID) bool {
	placement := s.state.GetPlacement(id)
	return s.state.GetInstance(id).Phase.IsReady() && !placement.IsRemoved && s.state.ReadySet().IsConfirmed(placement.Machine)
}

// blocksSibling reports whether a replacement that awaits its eviction has the port of a declared instance of its own
// service. That instance starts only after the eviction, so it cannot be the successor.
func (s *trackedState) blocksSibling(id region.InstanceID) bool {
	declared, hasConflict := s.state.FindConflict(s.plan, id)
	return hasConflict && s.plan.GetServiceID(declared) == s.plan.GetServiceID(id) && s.instances[declared].loss == notLost &&
		s.plan.GetService(declared).GetLossPolicy() == manifest.ReplaceAlways && s.isServing(id) && !s.state.GetInstance(id).IsStopping()
}
