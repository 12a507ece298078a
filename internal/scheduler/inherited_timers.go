package scheduler

import (
	"maps"
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

// Timers is what a scheduler passes to that of the next plan. Without it, each plan change would restart every
// timeout (journal/plan-differences.md). It refers to neither the former scheduler nor its plan. The timers of instances
// are keyed by grant, so none passes to a later attempt or to a reused ID.
type Timers struct {
	speed   clock.Speed
	silence Silence
	soft    softTimers
	ranker  rankerTimers

	estimateErrors estimateErrors
	windows        []*window

	startTimes, backoffEnds, preparationOverdueTimes []timedGrant
	stableTimes, earlyExitEnds                       []timedGrant
	dueResets                                        []region.Grant

	orderTimes   map[region.Grant]clock.Instant
	replacements map[region.InstanceID]trackedReplacement
	yieldTime    clock.Instant
	observed     observedTimers
}

type timedGrant struct {
	region.Grant
	time clock.Instant
}

// rankerTimers bound how long a policy withholds starts.
type rankerTimers struct {
	activity        activity
	phases          phaseProgress
	barrierDeadline clock.Instant
}

// TakeTimers returns the argument of InheritTimers. The scheduler must not be used afterwards.
func (s *Scheduler) TakeTimers() *Timers {
	t := &Timers{
		speed: s.speed, silence: s.silence, soft: s.softEdges.takeTimers(), estimateErrors: s.lateness.estimateErrors,
		orderTimes: s.preemption.orderTimes, replacements: s.replacer.tracked, yieldTime: s.yield.time, observed: s.observed.takeTimers(),
	}
	if t.yieldTime == clock.Never && s.yield.machines.Any() {
		t.yieldTime = 0 // it has expired
	}
	switch ranker := s.ranker.(type) {
	case *adaptiveRanker:
		t.ranker.activity, t.ranker.phases = ranker.forecast.activity, ranker.phases.phaseProgress
	case *barrierRanker:
		t.ranker.barrierDeadline = ranker.deadline
	}
	for _, w := range s.windows.open {
		t.windows = append(t.windows, w.window)
	}
	s.takeAttemptTimers(t)
	s.takeResetTimers(t)
	return t
}

// Observe takes the changes of each entry between TakeTimers and InheritTimers, from the activation on.
func (t *Timers) Observe(now clock.Instant, state *ledger.State, changes *ledger.Changes) {
	if changes.PlanChanged {
		t.silence.FollowPlan(now, state, t.speed)
		// An early exit outlasts its grant. An ID is reused only under a later plan than the one that removes it.
		t.earlyExitEnds = slices.DeleteFunc(t.earlyExitEnds, func(exit timedGrant) bool {
			return state.Plan().Instances[exit.Instance.Original()].IsRemoved
		})
	} else {
		t.silence.Observe(now, state, changes)
	}
	t.soft.observe(state, changes)
}

// InheritTimers follows AdoptState. The timers that New has started stay in their queues, and expire later without effect.
func (s *Scheduler) InheritTimers(now clock.Instant, t *Timers) {
	s.silence = t.silence
	for machine := range s.silence.lost.EachSet() {
		s.observeMachineLoss(now, region.MachineID(machine))
	}
	if s.yield.time != clock.Never {
		s.yield.time = min(s.yield.time, t.yieldTime)
	}
	s.preemption.orderTimes = t.orderTimes
	switch ranker := s.ranker.(type) {
	case *adaptiveRanker:
		ranker.forecast.activity, ranker.phases.phaseProgress = t.ranker.activity, t.ranker.phases
	case *barrierRanker:
		ranker.deadline = t.ranker.barrierDeadline
	}
	s.inheritObservedTimers(now, t.observed)
	s.inheritAttemptTimers(t)
	s.inheritLateness(t)
	s.inheritLimits(t.windows)
	s.inheritResetTimers(now, t)
	for _, id := range s.state.ListReplacements() {
		s.inheritReplacementTimers(id, t)
	}
	s.softEdges.inheritTimers(now, t.soft)
}

func (s *trackedState) getLatestGrant(id region.InstanceID) region.Grant {
	return region.Grant{Instance: id, Generation: s.state.GetInstance(id).Generation}
}

func (s *trackedState) isLatestGrant(grant region.Grant) bool {
	return s.getLatestGrant(grant.Instance) == grant
}

func (s *Scheduler) takeAttemptTimers(t *Timers) {
	for id := range region.InstanceID(len(s.instances)) {
		switch tracked := &s.instances[id]; {
		case tracked.hasOverdueTimer:
			t.startTimes = append(t.startTimes, timedGrant{s.getLatestGrant(id), s.preemption.startTimes[id]})
		case tracked.failures > 0 && tracked.backoffGeneration == 0:
			if record := s.state.GetInstance(id); record.Phase == region.PhaseIdle && record.Failures == tracked.failures {
				t.backoffEnds = append(t.backoffEnds, timedGrant{s.getLatestGrant(id), 0}) // it has expired
			}
		}
	}
	for backoffs := &s.retries.backoffs; backoffs.GetDeadline() != clock.Never; {
		end := backoffs.GetDeadline()
		t.backoffEnds = append(t.backoffEnds, timedGrant{backoffs.Pop(), end})
	}
	for _, id := range s.state.ListOpenPreparations() {
		if open, isTracked := s.preparer.findOpen(id); isTracked {
			t.preparationOverdueTimes = append(t.preparationOverdueTimes, timedGrant{s.state.GetPreparationGrant(id), open.overdueTime})
		}
	}
}

func (s *Scheduler) inheritAttemptTimers(t *Timers) {
	for _, start := range t.startTimes {
		if s.instances[start.Instance].hasOverdueTimer && s.isLatestGrant(start.Grant) {
			s.preemption.startTimes[start.Instance] = start.time
			s.startOverdueTimer(start.time, start.Grant)
		}
	}
	for _, end := range t.backoffEnds {
		if end.Generation != 0 && s.instances[end.Instance].backoffGeneration == end.Generation {
			s.retries.backoffs.Push(end.time, end.Grant)
		}
	}
	for _, overdue := range t.preparationOverdueTimes {
		id := overdue.Instance.Original()
		if open, isTracked := s.preparer.findOpen(id); isTracked && s.state.GetPreparationGrant(id) == overdue.Grant {
			open.overdueTime = min(open.overdueTime, overdue.time)
			s.preparer.open[id] = open
			s.preparer.overdueTimes.Push(open.overdueTime, id)
		}
	}
}

func (s *Scheduler) takeResetTimers(t *Timers) {
	resets := &s.retries.resets
	for _, id := range slices.Sorted(maps.Keys(resets.stableTimes)) {
		t.stableTimes = append(t.stableTimes, timedGrant{s.getLatestGrant(id), resets.stableTimes[id]})
	}
	for resets.earlyExits.GetDeadline() != clock.Never {
		exit := resets.earlyExits.Pop()
		t.earlyExitEnds = append(t.earlyExitEnds, timedGrant{exit.Grant, exit.lastCheckTime})
	}
	for _, id := range resets.listDue() {
		t.dueResets = append(t.dueResets, s.getLatestGrant(id))
	}
}

func (s *Scheduler) inheritResetTimers(now clock.Instant, t *Timers) {
	resets := &s.retries.resets
	for _, stable := range t.stableTimes {
		if _, isReady := resets.stableTimes[stable.Instance]; isReady && s.isLatestGrant(stable.Grant) {
			resets.stableTimes[stable.Instance] = stable.time
			resets.stableTimers.Push(stable.time, stable.Instance)
		}
	}
	for _, exit := range t.earlyExitEnds {
		s.trackEarlyExit(now, earlyExit{exit.Grant, exit.time})
	}
	for _, grant := range t.dueResets {
		if id := grant.Instance; s.isLatestGrant(grant) && s.state.GetInstance(id).Failures > 0 && !s.state.GetPlacement(id).IsRemoved {
			resets.due[id] = struct{}{}
		}
	}
}

func (s *Scheduler) inheritReplacementTimers(id region.InstanceID, t *Timers) {
	r, service := &s.replacer, s.plan.GetServiceID(id)
	tracked := r.tracked[id]
	former, wasTracked := t.replacements[id]
	if !wasTracked || former.machine != tracked.machine || former.record.Generation != tracked.record.Generation {
		return
	}
	if former.record.Phase == region.PhaseStarting {
		tracked.startTime, tracked.overdueTime = former.startTime, former.startTime.Add(s.GetOverdueDelay(service))
	}
	if former.record.Failures == tracked.record.Failures {
		tracked.backoffEnd = former.backoffEnd
	}
	if _, hasConflict := s.state.FindConflict(s.plan, id); hasConflict { // a later conflict gets a whole timeout
		tracked.evictionTime = former.evictionTime
	}
	tracked.localWaitEnd = former.localWaitEnd
	r.tracked[id] = tracked
	for _, deadline := range []clock.Instant{tracked.overdueTime, tracked.backoffEnd, tracked.evictionTime, tracked.localWaitEnd} {
		if deadline != 0 {
			r.timers.Push(deadline, service)
		}
	}
}
