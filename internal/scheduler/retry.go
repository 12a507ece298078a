package scheduler

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
)

const (
	initialBackoff = time.Second
	maxBackoff     = time.Minute
	// minGenerationInterval bounds how often the generation rises.
	minGenerationInterval = time.Second
)

// retries holds the closed grants that wait to be reissued.
type retries struct {
	backoffs               clock.Queue[region.Grant]
	awaitingGeneration     []region.InstanceID
	hasAwaitingReplacement bool
	nextGenerationTime     clock.Instant
	// queue holds the available instances whose last attempt failed, oldest first. They go after
	// all ranks and take turns, or crash loops could starve other starts for ever.
	queue    []region.InstanceID
	throttle throttle
	resets   failureResets
}

func (r *retries) getGenerationDeadline() clock.Instant {
	if len(r.awaitingGeneration) == 0 && !r.hasAwaitingReplacement {
		return clock.Never
	}
	return r.nextGenerationTime
}

// computeBackoff returns the backoff without its jitter.
func computeBackoff(failureCount uint16) time.Duration {
	const maxDoublings = 6
	return min(initialBackoff<<min(failureCount-1, maxDoublings), maxBackoff)
}

// drawBackoff returns the clock time for which an instance or a replacement waits after its failed attempt: up to half more than
// computeBackoff, within maxBackoff, so that instances that fail together do not retry together. The members of a group must, and share
// their draws. The seed is in the ledger, so every node and every simulation draws the same.
func (s *trackedState) drawBackoff(id region.InstanceID, record ledger.Instance) time.Duration {
	source := rand.NewPCG(uint64(id), uint64(record.Generation))
	if service := s.plan.GetServiceID(id); s.plan.Services[service].StartTogether != manifest.TogetherNone {
		source.Seed(uint64(service), uint64(record.Failures))
	}
	shortest := min(computeBackoff(record.Failures), maxBackoff*2/3)
	return s.speed.ToClock(shortest + time.Duration(source.Uint64()%uint64(shortest/2)))
}

// sortByFailures returns instances with the fewest failed attempts first. The retries of a quorum so reach
// every member, of which it may need a particular one.
func (s *Scheduler) sortByFailures(instances []region.InstanceID) []region.InstanceID {
	compare := func(a, b region.InstanceID) int { return cmp.Compare(s.instances[a].failures, s.instances[b].failures) }
	if slices.IsSortedFunc(instances, compare) {
		return instances
	}
	return slices.SortedStableFunc(slices.Values(instances), compare)
}

func (s *Scheduler) observeFailures(now clock.Instant, id region.InstanceID, record ledger.Instance) {
	s.observeReadiness(now, id, record)
	tracked := &s.instances[id]
	if record.Failures == tracked.failures {
		return
	}
	tracked.wasOverdue = record.Failures > tracked.failures && tracked.isOverdue
	tracked.failures, tracked.backoffGeneration = record.Failures, 0
	if record.Failures > 0 && record.Phase == region.PhaseIdle {
		tracked.backoffGeneration = record.Generation
		s.retries.backoffs.Push(now.Add(s.drawBackoff(id, record)), region.Grant{Instance: id, Generation: record.Generation})
	}
}

func (s *Scheduler) expireBackoffs(now clock.Instant) {
	for s.retries.backoffs.GetDeadline() <= now {
		grant := s.retries.backoffs.Pop()
		if s.instances[grant.Instance].backoffGeneration == grant.Generation {
			s.instances[grant.Instance].backoffGeneration = 0
			s.refreshCandidate(grant.Instance)
			s.needsPass = true
		}
	}
}

func (s *Scheduler) resumeAfterGeneration(now clock.Instant) {
	awaiting := s.retries.awaitingGeneration
	s.retries.awaitingGeneration, s.retries.nextGenerationTime = nil, now.Add(minGenerationInterval)
	s.retries.hasAwaitingReplacement = false
	for _, id := range awaiting {
		s.instances[id].awaitsGeneration = false
		s.refreshCandidate(id)
	}
}

// queueRetry makes a failed instance available. Its first retries also keep the rank of its service,
// because serving may need them.
func (s *Scheduler) queueRetry(id region.InstanceID) {
	tracked, service := &s.instances[id], &s.services[s.plan.Instances[id].Service]
	if !tracked.isQueued {
		tracked.isQueued = true
		s.retries.queue = append(s.retries.queue, id)
	}
	if !tracked.isUrgent && (!tracked.isFailing || tracked.isPreferred) {
		tracked.isUrgent = true
		service.urgentRetries = append(service.urgentRetries, id)
	}
}

func (s *Scheduler) chooseUrgentRetries(ranked task) {
	id := ranked.service
	service := &s.services[id]
	if len(service.urgentRetries) == 0 || ranked.activeLimit > 0 && s.state.ReadySet().IsServiceReady(id) {
		return
	}
	if s.checkStartLimits(id).Reason != ledger.ReasonNone {
		return
	}
	s.chooseRetries(service.urgentRetries)
	service.urgentRetries = slices.DeleteFunc(service.urgentRetries, func(id region.InstanceID) bool {
		tracked := &s.instances[id]
		tracked.isUrgent = tracked.isAvailable && (!tracked.isFailing || tracked.isPreferred)
		return !tracked.isUrgent
	})
}

// chooseQueuedRetries visits the whole queue, so a long one is tried as rarely as deferrals are.
func (s *Scheduler) chooseQueuedRetries(now clock.Instant) {
	isDue := s.retries.throttle.takeTurn(now, len(s.retries.queue))
	if !isDue {
		return
	}
	s.chooseRetries(s.retries.queue)
	s.retries.queue = slices.DeleteFunc(s.retries.queue, func(id region.InstanceID) bool {
		tracked := &s.instances[id]
		tracked.isQueued = tracked.isAvailable || tracked.isParked // or retries that wait only for a service limit would always precede it
		return !tracked.isQueued
	})
}

func (s *Scheduler) chooseRetries(instances []region.InstanceID) {
	s.applyPendingHolds()
	for _, id := range instances {
		if !s.candidates.isInOpenDomain(id) || !s.instances[id].isAvailable {
			continue
		}
		service := s.plan.Instances[id].Service
		if !s.services[service].isGateOpen || s.services[service].isTrialFull() || s.checkStartLimits(service).Reason != ledger.ReasonNone {
			continue
		}
		s.countStep()
		switch {
		case s.wave.exceedsStepLimit():
			return
		case s.state.CountMissingMembers(service) > 0:
			s.chooseGroup(task{service: service})
		default:
			s.tryInstance(id)
		}
	}
}
