package scheduler

import (
	"cmp"
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

// blindRetries help a service whose attempts may have failed for a dependency that gives no evidence.
//
// Invariant: a retry is preferred or excused only after observation.gainCount has risen, so a crash loop gains a bounded number.
type blindRetries struct {
	grantGainCount, recoveryGainCount int  // observation.gainCount at its last grant, and at its last isRecovering
	isRetrying                        bool // it has been due a retry since its last isRecovering
	isRecovering                      bool // an instance has become ready, so the cause of its siblings' failures may have ended
	excuseCount                       int
	excuseTime                        clock.Instant
}

// countGain takes a service that has become ready. That explains no failure of its own.
func (s *Scheduler) countGain(id region.ServiceID) {
	isStable := func(instance region.InstanceID) bool {
		return s.state.GetInstance(instance).Phase.IsReady() && !s.state.GetInstance(instance).IsInCrashLoop()
	}
	if slices.ContainsFunc(s.plan.Services[id].Instances, isStable) || slices.ContainsFunc(s.state.ListServiceReplacements(id), isStable) {
		s.observed.gainCount++
		s.observed.services[id].grantGainCount++
	}
}

// observeRecovery takes a ready instance or replacement.
func (s *Scheduler) observeRecovery(id region.InstanceID) {
	serviceID := s.plan.GetServiceID(id)
	service := &s.observed.services[serviceID]
	// This success may itself have ended the failure of the service.
	if (service.isRetrying || s.state.IsServiceFailed(serviceID)) && service.recoveryGainCount < service.grantGainCount {
		service.isRetrying, service.isRecovering, service.recoveryGainCount, service.excuseCount, service.excuseTime = false, true, service.grantGainCount, 0, 0
	}
}

// retryFailedService reports whether time alone may cause a further retry.
func (s *Scheduler) retryFailedService(now clock.Instant, batch *ledger.Batch, id region.ServiceID) (mayRetry bool) {
	service, tracked := &s.observed.services[id], &s.services[id]
	if service.isRecovering {
		service.isRecovering = false
		s.excuseSiblings(batch, id)
	}
	if !tracked.isGateOpen || tracked.startingCount > 0 || service.grantGainCount == s.observed.gainCount && tracked.trialLimit == 0 ||
		s.state.ReadySet().CountReady(id) > 0 || !s.state.IsServiceFailed(id) {
		return false
	}
	service.isRetrying = true
	// One retry is no quorum, so a group may also need excused attempts.
	return (!s.preferRetry(id) || s.state.CountMissingMembers(id) > 1) && s.excuseTrial(now, batch, id)
}

// preferRetry makes one available retry of a service urgent, unless one is. It returns false if there is none.
func (s *Scheduler) preferRetry(id region.ServiceID) (hasRetry bool) {
	instances := s.listAllInstances(id)[:len(s.plan.Services[id].Instances)]
	if slices.ContainsFunc(instances, func(instance region.InstanceID) bool {
		return s.instances[instance].isPreferred && s.instances[instance].isAvailable
	}) {
		return true
	}
	// The queue of retries follows all ranks, and may get no power before the end of the recovery.
	if index := slices.IndexFunc(instances, func(instance region.InstanceID) bool {
		return s.instances[instance].isAvailable && s.instances[instance].isFailing
	}); index >= 0 {
		s.instances[instances[index]].isPreferred, s.needsPass = true, true
		s.refreshCandidate(instances[index])
		return true
	}
	return false
}

// excuseSiblings follows a success after failed attempts, whose cause may have ended. Nothing shows that it has,
// so an instance with attempts left only keeps its rank, and its backoffs are those of a region without inference.
func (s *Scheduler) excuseSiblings(batch *ledger.Batch, id region.ServiceID) {
	for _, instance := range s.listAllInstances(id) {
		switch record := s.state.GetInstance(instance); {
		case hasSucceeded(record):
		case record.IsExhausted(s.plan.Services[id].MaxAttempts):
			s.ExcuseAttempts(batch, instance, int(record.Failures))
		case record.IsFailing() && !instance.IsReplacement():
			s.instances[instance].isPreferred, s.needsPass = true, true
			s.refreshCandidate(instance)
		}
	}
}

// excuseTrial gives one further attempt to one instance, or to a quorum, of a service that has used its max_attempts. The
// intervals double, and the last excuse of an instance waits until nothing else in the region starts.
func (s *Scheduler) excuseTrial(now clock.Instant, batch *ledger.Batch, id region.ServiceID) (mayRetry bool) {
	const maxDoublings = 8
	service, maxAttempts := &s.observed.services[id], s.plan.Services[id].MaxAttempts
	if maxAttempts == 0 {
		return true // its backoffs have yet to end
	}
	var exhausted []region.InstanceID
	neededCount := max(1, s.state.CountMissingMembers(id))
	for _, instance := range s.plan.Services[id].Instances {
		switch record := s.state.GetInstance(instance); {
		case !s.instances[instance].isIdle() || record.HasGrantHold():
		case !record.IsExhausted(maxAttempts):
			neededCount--
		case s.state.CountExcusableAttempts(instance) > 0:
			exhausted = append(exhausted, instance)
		}
	}
	if neededCount <= 0 || len(exhausted) < neededCount {
		return neededCount <= 0
	}
	slices.SortStableFunc(exhausted, func(a, b region.InstanceID) int {
		return cmp.Compare(s.state.CountExcusableAttempts(b), s.state.CountExcusableAttempts(a))
	})
	service.excuseTime = cmp.Or(service.excuseTime, now)
	if !s.isRegionIdle() && (s.state.CountExcusableAttempts(exhausted[neededCount-1]) == 1 || now.Sub(service.excuseTime) < s.GetOverdueDelay(id)<<min(service.excuseCount, maxDoublings)) {
		return true
	}
	for _, instance := range exhausted[:neededCount] {
		s.ExcuseAttempts(batch, instance, 1)
		s.instances[instance].isPreferred = true
	}
	service.excuseTime = now
	service.excuseCount++
	return false
}
