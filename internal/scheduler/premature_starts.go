package scheduler

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

// slowStartFactor times its usual duration is what a start gets whose lookup may have been needless.
const slowStartFactor = 8

// hasStoppedAsking reports whether a start has asked for dependency only once, although that stayed missing beyond
// getAskingTime. It either hangs, or does not need it and is merely slow.
func (s *Scheduler) hasStoppedAsking(now clock.Instant, id region.InstanceID, dependency region.ServiceID) bool {
	start, target := s.observed.askingStarts[id], &s.observed.services[dependency]
	index := start.findLookup(dependency)
	if target.isReady {
		now = target.readyTime
	}
	return index >= 0 && !start.lookups[index].isRepeated && now.Sub(start.lookups[index].firstTime) > s.getAskingTime(s.plan.GetServiceID(id))
}

// predictUsualDuration is getUsualDuration, or more if the starts that did not wait take longer.
func (s *Scheduler) predictUsualDuration(id region.ServiceID) time.Duration {
	return max(s.getUsualDuration(id), s.speed.ToClock(s.predictDuration(id, 0)))
}

// hasPreceded reports whether the latest start of an instance or a replacement began during the last outage of dependency, or asked for it during one.
func (s *Scheduler) hasPreceded(id region.InstanceID, dependency region.ServiceID) bool {
	target, startTime := &s.observed.services[dependency], s.getStartTime(id)
	return startTime >= target.lossTime && (!target.isReady || startTime < target.readyTime) || s.observed.askingStarts[id].findLookup(dependency) >= 0
}

// findLackedDependency returns, of the observed dependencies that the latest start of an instance has preceded, the last to become ready.
func (s *Scheduler) findLackedDependency(id region.InstanceID) (lacked region.ServiceID, exists bool) {
	for _, edge := range s.state.ListObservedDependencies(s.plan.GetServiceID(id)) {
		if target := &s.observed.services[edge.Dependency]; target.isReady && s.hasPreceded(id, edge.Dependency) &&
			(!exists || target.readyTime > s.observed.services[lacked].readyTime) {
			lacked, exists = edge.Dependency, true
		}
	}
	return lacked, exists
}

// observeOverdueStart has the next review judge a start that may hang.
func (s *Scheduler) observeOverdueStart(now clock.Instant, id region.InstanceID) {
	if s.observed.askingStarts[id] != nil {
		s.observed.services[s.plan.GetServiceID(id)].isResuming = true
	}
	s.observed.requestReview(now)
}

// resumeService takes an edge whose dependency has become ready. The starts that waited for it are on time again.
func (s *Scheduler) resumeService(now clock.Instant, edge ledger.ObservedEdge) {
	id := edge.Service
	service, tracked := &s.observed.services[id], &s.services[id]
	service.isResuming, service.hasResumed = true, false
	s.discardUnfinishedSamples(id)
	if len(s.listMissingDependencies(id)) > 0 {
		// It may not need the others, which only a start can show.
		if tracked.startingCount == 0 && s.isOfPresentRecovery(edge) {
			service.trialCount = 0
			s.beginTrial(id)
		}
		return
	}
	if tracked.startingCount == 0 {
		return
	}
	for _, instance := range s.plan.Services[id].Instances {
		if s.instances[instance].hasOverdueTimer && s.hasPreceded(instance, edge.Dependency) {
			s.renewOverdueTimer(now, instance)
		}
	}
}

// discardUnfinishedSamples keeps the time that starts have waited out of the duration of their service.
func (s *durationSampler) discardUnfinishedSamples(id region.ServiceID) {
	for len(s.samples[id].unfinished) > 0 {
		s.endSample(s.samples[id].unfinished[0].instance, false)
	}
}

// restartPrematureStarts excuses the attempts that have failed before a dependency was ready, and preempts the starts that have not noticed it since.
func (s *Scheduler) restartPrematureStarts(now clock.Instant, batch *ledger.Batch, id region.ServiceID) {
	service := &s.observed.services[id]
	service.isResuming = false
	if s.services[id].overdueCount == 0 && !slices.ContainsFunc(s.state.ListObservedDependencies(id), func(edge ledger.ObservedEdge) bool { return !s.isMissing(edge.Dependency) }) {
		return
	}
	isAwaiting, victims := s.isAwaitingDependency(id), map[region.ServiceID][]region.InstanceID{}
	for _, instance := range s.listAllInstances(id) {
		switch record := s.state.GetInstance(instance); {
		case record.Phase == region.PhaseStarting:
			restartTime, lacked, isPending := s.getRestartTime(now, instance, isAwaiting)
			if service.isResuming = service.isResuming || isPending; now >= restartTime {
				victims[lacked] = append(victims[lacked], instance)
			}
		case record.Phase != region.PhaseIdle || record.Failures == 0:
		case isAwaiting:
			service.isResuming = service.isResuming || len(s.listMissingDependencies(id)) == 0 // a suspicion ends without resumeService
		default:
			if _, exists := s.findLackedDependency(instance); exists {
				s.ExcuseAttempts(batch, instance, int(record.Failures))
			}
		}
	}
	for _, lacked := range slices.Sorted(maps.Keys(victims)) {
		s.PreemptStarts(now, batch, ledger.PreemptionYield, victims[lacked], fmt.Sprintf("they began before %s was ready, and have not become ready since", s.plan.Services[lacked].Name))
	}
}

// getRestartTime returns when a start that has preceded lacked counts as hung, or clock.Never. isPending means that it may yet do so.
func (s *Scheduler) getRestartTime(now clock.Instant, id region.InstanceID, isAwaiting bool) (restartTime clock.Instant, lacked region.ServiceID, isPending bool) {
	o, service := &s.observed, s.plan.GetServiceID(id)
	delay := 2 * s.GetOverdueDelay(service) // for a likely straggler, or a start that may still be waiting
	lacked, hasEdge := s.findLackedDependency(id)
	switch start := o.askingStarts[id]; {
	case hasEdge && s.hasStoppedAsking(now, id, lacked):
		delay = slowStartFactor * s.predictUsualDuration(service)
	case hasEdge && (isAwaiting || o.services[service].hasResumed):
	case hasEdge && s.isUrgentRestart(now, id, lacked):
		delay = 0
	case hasEdge:
		delay = s.predictUsualDuration(service) * 3 / 2 // a start that has waited properly needs at most its whole duration
	case start == nil || !s.getCondition(now, id).isOverdue:
		return clock.Never, 0, false
	default: // its lookups were ascribed to another service, or to another cause
		asked := slices.MaxFunc(start.lookups, func(a, b askedService) int {
			return cmp.Compare(o.services[a.service].readyTime, o.services[b.service].readyTime)
		})
		if lacked = asked.service; o.services[lacked].readyTime < s.getStartTime(id) {
			return clock.Never, 0, true
		}
	}
	return max(o.services[lacked].readyTime, s.getStartTime(id)).Add(delay), lacked, true
}

// isUrgentRestart reports whether priority 0 needs a start that has kept asking for dependency almost since its launch, and until
// a moment ago. A restart then loses little work, whereas finding out whether it hangs would take longer than a whole start.
func (s *Scheduler) isUrgentRestart(now clock.Instant, id region.InstanceID, dependency region.ServiceID) bool {
	o, service := &s.observed, s.plan.GetServiceID(id)
	start := o.askingStarts[id]
	index := start.findLookup(dependency)
	if index < 0 || !start.lookups[index].isRepeated || start.lookups[index].firstTime.Sub(s.getStartTime(id)) > s.getAskingTime(service) ||
		now.Sub(o.services[dependency].readyTime) > s.getUsualDuration(service)/2 {
		return false
	}
	if o.priorities == nil {
		o.priorities = s.computeAdmissionPriorities()
	}
	return o.priorities[service] == 0
}
