package scheduler

import (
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
	if record.Failures > 0 {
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
