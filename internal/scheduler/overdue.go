package scheduler

import (
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// overdueMargin is the time beyond its start_estimate after which a start may be hung.
const overdueMargin = 2 * time.Minute

// overdueTimers has one entry for each run of grants with the same deadline, as a wave gives to a service.
type overdueTimers struct {
	clock.Queue[*[]region.Grant]
	last         *[]region.Grant
	lastDeadline clock.Instant
}

// CountTimelyStarts returns the number of starts and warmups that are expected to finish.
func (s *trackedState) CountTimelyStarts() int { return s.timelyCount + s.warmingCount }

// IsStartTimely reports whether a declared instance is in a start or a warmup that is expected to finish.
func (s *trackedState) IsStartTimely(id region.InstanceID) bool {
	return s.instances[id].isTimely() || s.instances[id].phase == region.PhaseWarming
}

// GetOverdueDelay returns the clock time after which a start of a service may be hung.
func (s *trackedState) GetOverdueDelay(service region.ServiceID) time.Duration {
	return s.speed.ToClock(s.plan.Services[service].StartEstimate + overdueMargin)
}

func (s *trackedState) startOverdueTimer(now clock.Instant, grant region.Grant) {
	timers := &s.overdueTimes
	if deadline := now.Add(s.GetOverdueDelay(s.plan.Instances[grant.Instance].Service)); deadline != timers.lastDeadline {
		timers.last, timers.lastDeadline = new([]region.Grant), deadline
		timers.Push(deadline, timers.last)
	}
	*timers.last = append(*timers.last, grant)
}

func (s *Scheduler) expireOverdueTimers(now clock.Instant) {
	for s.overdueTimes.GetDeadline() <= now {
		for _, grant := range *s.overdueTimes.Pop() {
			if record := s.state.GetInstance(grant.Instance); record.Phase == region.PhaseStarting && record.Generation == grant.Generation &&
				now >= s.observed.resumeTimes[grant.Instance].Add(s.GetOverdueDelay(s.plan.Instances[grant.Instance].Service)) {
				current := s.instances[grant.Instance].condition
				current.isOverdue = true
				s.setCondition(grant.Instance, current)
				s.refreshLoss(grant.Instance)
				s.replacer.blockages.observeMachine(s.plan.Instances[grant.Instance].Machine, true)
				s.unparkMachine(s.plan.Instances[grant.Instance].Machine)
				s.observeOverdueStart(now, grant.Instance)
				s.needsPass, s.preemption.isOutdated = true, true
			}
		}
	}
}

// renewOverdueTimer counts a start from now on, because it has waited for a dependency until now. That happens once for each grant.
func (s *Scheduler) renewOverdueTimer(now clock.Instant, id region.InstanceID) {
	if _, isRenewed := s.observed.resumeTimes[id]; isRenewed {
		return
	}
	s.observed.resumeTimes[id] = now
	s.startOverdueTimer(now, s.getLatestGrant(id))
	current := s.instances[id].condition
	current.isOverdue = false
	s.setCondition(id, current)
	s.refreshLoss(id)
}
