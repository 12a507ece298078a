package scheduler

import (
	"fmt"
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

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

// resumeService takes an edge whose dependency has become ready. The starts that waited for it are on time again.
func (s *Scheduler) resumeService(now clock.Instant, edge ledger.ObservedEdge) {
	id := edge.Service
	service, tracked := &s.observed.services[id], &s.services[id]
	service.isResuming, service.hasResumed = true, false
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
	s.discardUnfinishedSamples(id)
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
	service, edges := &s.observed.services[id], s.state.ListObservedDependencies(id)
	service.isResuming = false
	if !slices.ContainsFunc(edges, func(edge ledger.ObservedEdge) bool { return !s.isMissing(edge.Dependency) }) {
		return
	}
	isAwaiting := s.isAwaitingDependency(id)
	delay := s.getUsualDuration(id) * 3 / 2 // a start that has waited properly needs at most its whole duration
	if service.hasResumed || isAwaiting {   // it is then probably a straggler, or still waiting
		delay = max(delay, 2*s.GetOverdueDelay(id))
	}
	var victims []region.InstanceID
	var dependency region.ServiceID
	for _, instance := range s.listAllInstances(id) {
		record := s.state.GetInstance(instance)
		if record.Phase != region.PhaseStarting && (record.Phase != region.PhaseIdle || record.Failures == 0) {
			continue
		}
		lacked, exists := s.findLackedDependency(instance)
		switch {
		case !exists:
		case record.Phase == region.PhaseIdle && isAwaiting:
			service.isResuming = service.isResuming || len(s.listMissingDependencies(id)) == 0 // a suspicion ends without resumeService
		case record.Phase == region.PhaseIdle:
			s.ExcuseAttempts(batch, instance, int(record.Failures))
		default:
			service.isResuming = true
			readyTime := max(s.observed.services[lacked].readyTime, s.getStartTime(instance))
			if now >= readyTime.Add(delay) || !isAwaiting && !service.hasResumed && s.isUrgentRestart(instance, lacked) {
				victims, dependency = append(victims, instance), lacked
			}
		}
	}
	s.PreemptStarts(now, batch, ledger.PreemptionYield, victims, fmt.Sprintf("they began before %s was ready, and have not become ready since", s.plan.Services[dependency].Name))
}

// isUrgentRestart reports whether priority 0 needs a start that has kept asking for dependency almost since its launch. A restart
// then loses little work, whereas finding out whether it hangs would take longer than a whole start.
func (s *Scheduler) isUrgentRestart(id region.InstanceID, dependency region.ServiceID) bool {
	o, service := &s.observed, s.plan.GetServiceID(id)
	start := o.askingStarts[id]
	index := start.findLookup(dependency)
	if index < 0 || !start.lookups[index].isRepeated || start.lookups[index].firstTime.Sub(s.getStartTime(id)) > s.getUsualDuration(service)/4 {
		return false
	}
	if o.priorities == nil {
		o.priorities = s.computeAdmissionPriorities()
	}
	return o.priorities[service] == 0
}
