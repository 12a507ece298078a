package scheduler

import (
	"time"

	"lumen/internal/clock"
	"lumen/internal/region"
)

// observedDurations summarizes the times from grant to ready record that this node has seen for one service.
type observedDurations struct {
	total      time.Duration
	count      int32
	firstGrant clock.Instant
}

func (s *Scheduler) observeGrant(now clock.Instant, id region.InstanceID) {
	s.instances[id].grantTime = now
	if observed := &s.services[s.plan.Instances[id].Service].durations; observed.firstGrant == 0 {
		observed.firstGrant = now
	}
}

func (s *Scheduler) observeReady(now clock.Instant, id region.InstanceID) {
	observed := &s.services[s.plan.Instances[id].Service].durations
	observed.total += now.Sub(s.instances[id].grantTime)
	observed.count++
}

// predictDuration returns the scenario time that one start of a service is expected to take.
func (s *Scheduler) predictDuration(now clock.Instant, id region.ServiceID) time.Duration {
	service, estimate := &s.services[id], s.plan.Services[id].StartEstimate
	switch observed := service.durations; {
	case observed.count > 0:
		return s.speed.ToScenario(observed.total / time.Duration(observed.count))
	case service.startingCount > 0 && observed.firstGrant != 0:
		return max(estimate, s.speed.ToScenario(now.Sub(observed.firstGrant)))
	default:
		return estimate
	}
}
