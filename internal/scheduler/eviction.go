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
	isServing := func(id region.InstanceID) bool {
		placement := s.state.GetPlacement(id)
		return s.state.GetInstance(id).Phase.IsReady() && !placement.IsRemoved && s.state.ReadySet().IsConfirmed(placement.Machine)
	}
	surplusCount := s.state.ReadySet().CountReady(service) - s.state.GetMinReady(service)
	for _, id := range ids {
		if s.state.GetInstance(id).IsStopping() && isServing(id) {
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
		if isServing(id) {
			if surplusCount <= 0 && now < tracked.evictionTime && s.plan.Services[service].GetLossPolicy() == manifest.ReplaceAlways {
				continue
			}
			surplusCount--
		}
		r.commands.Evictions = append(r.commands.Evictions, id)
	}
}
