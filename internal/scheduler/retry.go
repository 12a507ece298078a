package scheduler

import (
	"slices"
	"time"

	"lumen/internal/clock"
	"lumen/internal/ledger"
	"lumen/internal/region"
)

const (
	initialBackoff = time.Second
	maxBackoff     = time.Minute
	// minGenerationInterval bounds how often the generation rises.
	minGenerationInterval = time.Second
)

// retries holds the closed grants that wait to be reissued.
type retries struct {
	backoffs           clock.Queue[region.Grant]
	awaitingGeneration []region.InstanceID
	nextGenerationTime clock.Instant
	// failing holds the available instances that keep failing, oldest first. They go after all
	// ranks and take turns, or their retries could starve other starts for ever.
	failing []region.InstanceID
}

func (r *retries) getGenerationDeadline() clock.Instant {
	if len(r.awaitingGeneration) == 0 {
		return clock.Never
	}
	return r.nextGenerationTime
}

func computeBackoff(failureCount uint16) time.Duration {
	const maxDoublings = 6
	return min(initialBackoff<<min(failureCount-1, maxDoublings), maxBackoff)
}

func (s *Scheduler) observeFailures(now clock.Instant, id region.InstanceID, record ledger.Instance) {
	tracked := &s.instances[id]
	if record.Failures == tracked.failures {
		return
	}
	tracked.failures, tracked.backoffGeneration = record.Failures, 0
	if record.Failures > 0 && record.Phase == region.PhaseIdle {
		tracked.backoffGeneration = record.Generation
		backoff := s.speed.ToClock(computeBackoff(record.Failures))
		s.retries.backoffs.Push(now.Add(backoff), region.Grant{Instance: id, Generation: record.Generation})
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
	for _, id := range awaiting {
		s.instances[id].awaitsGeneration = false
		s.refreshCandidate(id)
	}
}

func (s *Scheduler) chooseFailingInstances() {
	for _, id := range s.retries.failing {
		service := s.plan.Instances[id].Service
		switch {
		case !s.instances[id].isAvailable || !s.services[service].isGateOpen || !s.candidates.isInOpenDomain(id):
		case s.state.CheckStartLimits(service).Reason != ledger.ReasonNone || !s.takeStep():
		case s.state.CountMissingMembers(service) > 0:
			s.chooseGroup(service)
		default:
			s.tryInstance(id)
		}
	}
	s.retries.failing = slices.DeleteFunc(s.retries.failing, func(id region.InstanceID) bool {
		tracked := &s.instances[id]
		tracked.isQueued = tracked.isAvailable && tracked.isFailing
		return !tracked.isQueued
	})
}
