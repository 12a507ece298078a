package scheduler

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
)

// maxTrialInterval is the time between the trials of a service whose missing dependencies are on their way to min_ready.
const maxTrialInterval = 5 * time.Minute

// earlyTrialCount trials after a failed attempt wait only for its backoff. A service counts as failed after as many retries.
const earlyTrialCount = 2

// trials test the wait of a service: each opens its gate for one wave.
//
// Invariant: a trial follows the last within maxTrialInterval or the service's overdue delay, and admits twice as many starts.
// One ready instance ends the wait. Wrong evidence therefore delays a service by one interval, and any instance by a bounded number.
type trials struct {
	waitStart      clock.Instant // of the wait or its last trial; 0 while no instance could start anyway
	trialCount     int
	trialGainCount int // observation.gainCount at waitStart
}

// ObservedWait says why the idle instances of a service wait although its declared dependencies may be ready.
// Without Dependencies and Lookups, its starts were overdue and have yielded their capacity.
type ObservedWait struct {
	Service      region.ServiceID
	Dependencies []region.ServiceID // the targets of its observed edges that are not ready
	Lookups      []region.ServiceID // the other unready services that its present starts have asked for
	// NextTrialTime is when further instances start anyway, at the latest. It is clock.Never while none could start.
	NextTrialTime clock.Instant
}

// CaptureObservedWaits returns the services that wait now. Only the leader knows their Lookups and NextTrialTime.
func (s *Scheduler) CaptureObservedWaits() (waits []ObservedWait) {
	for _, id := range s.plan.Order {
		if service := &s.observed.services[id]; service.isWaiting {
			wait := ObservedWait{Service: id, Dependencies: s.listMissingDependencies(id), Lookups: s.listSuspectedDependencies(id), NextTrialTime: clock.Never}
			if service.waitStart != 0 {
				wait.NextTrialTime = service.waitStart.Add(s.getLongestTrialInterval(id))
			}
			waits = append(waits, wait)
		}
	}
	return waits
}

func (s *Scheduler) listMissingDependencies(id region.ServiceID) (missing []region.ServiceID) {
	for _, edge := range s.state.ListObservedDependencies(id) {
		if s.isMissing(edge.Dependency) && !s.observed.isRefuted[edge.ServicePair] && s.isObserving() {
			missing = append(missing, edge.Dependency)
		}
	}
	return missing
}

func (s *Scheduler) listSuspectedDependencies(id region.ServiceID) (suspected []region.ServiceID) {
	for _, candidate := range s.observed.services[id].suspicions {
		if _, exists := s.state.FindObservedEdge(candidate.ServicePair); !exists && candidate.holdsService && s.isMissing(candidate.Dependency) {
			suspected = append(suspected, candidate.Dependency)
		}
	}
	return suspected
}

// isAwaitingDependency reports whether the starts of a service seem to lack one that it does not declare.
func (s *Scheduler) isAwaitingDependency(id region.ServiceID) bool {
	return s.observed.services[id].isYielding || len(s.listMissingDependencies(id))+len(s.listSuspectedDependencies(id)) > 0
}

// refreshWait follows each change of what isWaiting rests on.
func (s *Scheduler) refreshWait(id region.ServiceID) {
	service, tracked := &s.observed.services[id], &s.services[id]
	isAwaiting := s.isAwaitingDependency(id)
	if !isAwaiting {
		service.trials, tracked.trialLimit = trials{}, 0
	}
	if isWaiting := isAwaiting && tracked.trialLimit == 0 && !s.isGroupForming(id); isWaiting != service.isWaiting {
		service.isWaiting, s.needsPass = isWaiting, true
		s.updateGate(id)
	}
}

// isGroupForming reports whether members of a group have started, and need the others. Once one has failed for an
// observed edge, retries that overlap could keep the capacity of its dependency permanently.
func (s *Scheduler) isGroupForming(id region.ServiceID) bool {
	service := &s.plan.Services[id]
	hasFailed := func(member region.InstanceID) bool {
		return s.instances[member].isIdle() && s.instances[member].failures > 0
	}
	return service.StartTogether != manifest.TogetherNone && s.services[id].startingCount > 0 &&
		(len(s.listMissingDependencies(id)) == 0 || !slices.ContainsFunc(service.Instances, hasFailed))
}

// getLongestTrialInterval lets a long start run its course. After a failed attempt there is none to wait for.
func (s *Scheduler) getLongestTrialInterval(id region.ServiceID) time.Duration {
	if s.services[id].startingCount == 0 && s.hasFailedForMissingDependency(id) {
		return s.speed.ToClock(maxTrialInterval)
	}
	return max(s.speed.ToClock(maxTrialInterval), s.GetOverdueDelay(id))
}

// updateTrials is a part of each review.
func (s *Scheduler) updateTrials(now clock.Instant, id region.ServiceID, progress *progressSearch) {
	service, tracked := &s.observed.services[id], &s.services[id]
	switch {
	case !service.isWaiting || tracked.idleCount == 0 && len(s.replacer.needs[id].pending) == 0 || s.state.CheckGate(id).Reason != ledger.ReasonNone:
		service.waitStart = 0
	case service.waitStart == 0:
		service.waitStart, service.trialGainCount = now, s.observed.gainCount
	case s.isTrialDue(now, id, progress):
		s.beginTrial(id)
	}
}

func (s *Scheduler) isTrialDue(now clock.Instant, id region.ServiceID, progress *progressSearch) bool {
	service, waitTime := &s.observed.services[id], now.Sub(s.observed.services[id].waitStart)
	hasNoStart := s.services[id].startingCount == 0
	switch {
	case waitTime >= s.getLongestTrialInterval(id):
		return true
	case hasNoStart && s.hasEarlyTrial(id) && !s.awaitsTimelyDependencies(id, progress) && !s.hasCapacityWaiter():
		return true
	case waitTime < s.GetOverdueDelay(id):
		return service.isYielding && hasNoStart && s.observed.gainCount > service.trialGainCount && !s.hasCapacityWaiter()
	case hasNoStart && service.trialCount == 0 && slices.ContainsFunc(s.state.ListObservedDependencies(id), s.isOfPresentRecovery):
		return true // one failed attempt may have had another cause
	default: // an early trial must not take the capacity that its dependency may be waiting for
		return !s.awaitsTimelyDependencies(id, progress) && !s.hasCapacityWaiter()
	}
}

// hasEarlyTrial reports whether a service waits for a few failed attempts, which may have had another cause, and further ones can be excused.
func (s *Scheduler) hasEarlyTrial(id region.ServiceID) bool {
	service := &s.plan.Services[id]
	return s.observed.services[id].trialCount < earlyTrialCount && (service.MaxAttempts == 0 || service.Type == manifest.TypeDaemon && service.MaxAttempts > 1) &&
		s.hasFailedForMissingDependency(id)
}

func (s *Scheduler) hasFailedForMissingDependency(id region.ServiceID) bool {
	return slices.ContainsFunc(s.state.ListObservedDependencies(id), func(edge ledger.ObservedEdge) bool {
		return edge.Evidence == ledger.EvidenceFailedStart && s.isOfPresentRecovery(edge) && s.isMissing(edge.Dependency)
	})
}

// hasCapacityWaiter reports whether any instance has awaitsCapacity, and any start or warmup holds some. A review searches once.
func (s *Scheduler) hasCapacityWaiter() bool {
	if s.observed.hasWaiter == nil {
		s.observed.hasWaiter = new((s.warmingCount > 0 || slices.ContainsFunc(s.services, func(tracked trackedService) bool { return tracked.startingCount > 0 })) &&
			slices.ContainsFunc(s.plan.Order, s.hasWaitingInstance))
	}
	return *s.observed.hasWaiter
}

// awaitsTimelyDependencies reports whether a service lacks observed dependencies, and each is on its way to min_ready.
func (s *Scheduler) awaitsTimelyDependencies(id region.ServiceID, progress *progressSearch) bool {
	missing := s.listMissingDependencies(id)
	return len(missing) > 0 && !slices.ContainsFunc(missing, func(dependency region.ServiceID) bool { return !progress.hasTimelyStart(dependency) })
}

func (s *Scheduler) beginTrial(id region.ServiceID) {
	const maxDoublings = 24
	service, tracked := &s.observed.services[id], &s.services[id]
	tracked.trialLimit = tracked.startingCount + 1<<min(service.trialCount, maxDoublings)
	service.trialCount++
	service.waitStart, s.observed.hasWaiter = 0, nil
	s.refreshWait(id)
}

// observeGrant takes a changed record. A grant ends the trial of its service, and the starts of a group lift its wait.
func (s *Scheduler) observeGrant(id region.InstanceID) {
	service, record := s.plan.GetServiceID(id), s.state.GetInstance(id)
	tracked := &s.services[service]
	endsTrial := false
	if record.Phase == region.PhaseStarting && record.AdvisoryPreemption == 0 {
		endsTrial, tracked.trialLimit, s.observed.services[service].grantGainCount = tracked.trialLimit > 0, 0, s.observed.gainCount
		s.instances[id.Original()].isPreferred = false
	}
	if endsTrial || s.plan.Services[service].StartTogether != manifest.TogetherNone {
		s.refreshWait(service)
	}
}

// isTrialFull reports whether the present pass has chosen all starts of a service's trial.
func (t *trackedService) isTrialFull() bool {
	return t.trialLimit > 0 && t.startingCount >= t.trialLimit
}
