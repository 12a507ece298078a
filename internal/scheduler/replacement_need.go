package scheduler

import (
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
)

// countMissingInstances returns what the declared instances that can become ready lack of min_ready, up to the number
// of lost ones, which alone may be replaced. It is negative if they exceed min_ready.
func (s *Scheduler) countMissingInstances(now clock.Instant, id region.ServiceID) int {
	r, service := &s.replacer, &s.plan.Services[id]
	lostCount := int(r.lostCounts[id])
	missingCount := service.MinReady - len(service.Instances) + lostCount
	if lostCount == 0 || missingCount >= lostCount || s.state.ReadySet().IsServiceReady(id) {
		return missingCount
	}
	// Budgets and other services decide isStalled too, so the count is repeated while the service is below min_ready.
	if now >= r.recountTimes[id] && !s.isUntimed {
		r.recountTimes[id] = now.Add(getMaxPlacementDelay(s.speed))
		r.timers.Push(r.recountTimes[id], id)
	}
	for _, instance := range service.Instances {
		if s.instances[instance].loss == notLost && s.isStalled(instance) {
			missingCount++
		}
	}
	return min(missingCount, lostCount)
}

// isStalled reports whether a declared instance is not expected to become ready, whatever its replace policy.
func (s *Scheduler) isStalled(id region.InstanceID) bool {
	tracked := &s.instances[id]
	if !tracked.isConfirmed {
		return s.IsMachineLost(s.plan.Instances[id].Machine)
	}
	return !tracked.phase.IsReady() && (s.isStuck(id) || tracked.isHeld || tracked.isIdle() && (tracked.isBlocked || s.IsLeftOut(id)))
}

// listDueRetirements takes the replacements of a service, and those of them that are not needed now. The failed attempts of
// a record are all that limits further replacements, so it outlasts a readiness or a rival's start that has yet to prove stable.
func (s *Scheduler) listDueRetirements(now clock.Instant, ids, unneeded []region.InstanceID) (due []region.InstanceID) {
	r := &s.replacer
	for _, id := range ids {
		if tracked := r.tracked[id]; tracked.retirementTime != 0 && !slices.Contains(unneeded, id) {
			tracked.retirementTime = 0
			r.tracked[id] = tracked
		}
	}
	for _, id := range unneeded {
		tracked := r.tracked[id]
		limitsOthers := tracked.record.Failures > 0 && s.plan.GetService(id.Original()).Replace == manifest.ReplaceAlways &&
			!s.state.GetPlacement(id).IsRemoved && s.state.ReadySet().IsConfirmed(tracked.machine)
		switch {
		case !limitsOthers || s.isUntimed || tracked.retirementTime != 0 && now >= tracked.retirementTime:
			due = append(due, id)
		case tracked.retirementTime == 0:
			tracked.retirementTime = now.Add(s.speed.ToClock(ledger.StableReadiness))
			r.tracked[id] = tracked
			r.timers.Push(tracked.retirementTime, s.plan.GetServiceID(id))
		}
	}
	return due
}
