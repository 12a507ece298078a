package scheduler

import (
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
)

// maxExactCountSize is the size of the largest service whose stalled instances are counted at each of its changes.
// A larger one changes with most entries, so its count is kept until the next recount.
const maxExactCountSize = 1000

// stalledCount is the number of a service's instances that are stalled and not lost.
type stalledCount struct {
	count      int
	expiryTime clock.Instant
}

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
	s.scheduleRecount(now, id)
	stalled := r.stalledCounts[id]
	if now >= stalled.expiryTime {
		stalled = stalledCount{expiryTime: r.recountTimes[id]}
		for _, instance := range service.Instances {
			if s.instances[instance].loss == notLost && s.isStalled(instance) {
				stalled.count++
			}
		}
		if len(service.Instances) > maxExactCountSize {
			r.stalledCounts[id] = stalled
		}
	}
	return min(missingCount+stalled.count, lostCount)
}

// scheduleRecount has the need of a service judged again, for a need that rests on other services.
func (s *Scheduler) scheduleRecount(now clock.Instant, id region.ServiceID) {
	if r := &s.replacer; now >= r.recountTimes[id] && !s.isUntimed {
		r.recountTimes[id] = now.Add(getMaxPlacementDelay(s.speed))
		r.timers.Push(r.recountTimes[id], id)
	}
}

// awaitsSlot reports whether a failed, idle replacement stays although another has its slot. A successor would have no failed
// attempts, and would take the slot back after the other's next failure.
func (s *Scheduler) awaitsSlot(id region.InstanceID) bool {
	host, original := s.state.GetPlacement(id).Machine, id.Original()
	if s.state.HasFreeSlot(host) || !s.limitsReplacements(id) || !s.state.MayReplace(original) || s.instances[original].loss == notLost {
		return false
	}
	isStarting := func(rival region.InstanceID) bool { return s.state.GetInstance(rival).Phase == region.PhaseStarting }
	return s.state.GetInstance(id).IsExhausted(s.plan.GetService(original).MaxAttempts) ||
		slices.ContainsFunc(s.state.ListHostedReplacements(host), isStarting) && !s.hasUnclaimedHost(original)
}

func (s *trackedState) hasUnclaimedHost(original region.InstanceID) bool {
	for machine := range region.MachineID(len(s.plan.Machines)) {
		if s.hasUnclaimedSlot(machine) && s.state.CanHost(machine, original) {
			return true
		}
	}
	return false
}

// hasUnclaimedSlot is HasFreeSlot, but also counts the failed replacements that have attempts left.
func (s *trackedState) hasUnclaimedSlot(machine region.MachineID) bool {
	slotCount := s.plan.Machines[machine].SpareSlots
	for _, id := range s.state.ListHostedReplacements(machine) {
		if !s.state.GetInstance(id).IsExhausted(s.plan.GetService(id.Original()).MaxAttempts) && s.state.GetInstance(id).Phase != region.PhaseCompleted {
			slotCount--
		}
	}
	return slotCount > 0
}

// limitsReplacements reports whether the failed attempts of a replacement count against further ones of its original.
func (s *Scheduler) limitsReplacements(id region.InstanceID) bool {
	tracked := s.replacer.tracked[id]
	return tracked.record.Failures > 0 && s.plan.GetService(id.Original()).GetLossPolicy() == manifest.ReplaceAlways && !s.isUntimed &&
		!s.state.GetPlacement(id).IsRemoved && s.state.ReadySet().IsConfirmed(tracked.machine)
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
		switch {
		case !s.limitsReplacements(id) || tracked.retirementTime != 0 && now >= tracked.retirementTime:
			due = append(due, id)
		case tracked.retirementTime == 0:
			tracked.retirementTime = now.Add(s.speed.ToClock(ledger.StableReadiness))
			r.tracked[id] = tracked
			r.timers.Push(tracked.retirementTime, s.plan.GetServiceID(id))
		}
	}
	return due
}
