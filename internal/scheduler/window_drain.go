package scheduler

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

const (
	// A start confirms a window if it takes at most provingShare of the time for which those of its service had waited.
	provingShare = 0.9
	// A service is merely slow if a start without load takes refutingShare of that time, and slowFactor times what was expected.
	refutingShare, slowFactor = 0.6, 3
	// testFactor times that wait is the time that a window has for either.
	testFactor = 1.5
	// maxResidueFactor times as long, a drain waits for starts that it cannot preempt.
	maxResidueFactor = 8
)

// windowTest follows the effect of a cut. A service that is merely slow looks overloaded until it has started without load.
type windowTest struct {
	// witnesses has the late services of the cut, less those that have proved slow. If it is nil, as after
	// a failover, any start that is on time confirms the window.
	witnesses map[region.ServiceID]delay
	slowCount int
	hasWorked bool // some member has become ready since the cut
	isProven  bool
	wasIdle   bool // no member was starting at some review
}

func (s *Scheduler) cutWindow(now clock.Instant, batch *ledger.Batch, found verdict) {
	w, suspected := s.windows.byKey[found.key], s.windows.getSuspect(found.key)
	if w == nil {
		w = s.addWindow(now, ledger.Window{WindowKey: found.key, CutCount: suspected.refutedCount})
	}
	overload, witnesses := s.describeOverload(now, found, w.members)
	w.cut(overload, suspected.carriedLoad)
	w.Deadline, w.windowTest, w.timedCount = overload.Time+s.speed.ToClock(w.getDrainTime()), windowTest{witnesses: witnesses}, 0
	suspected.carriedLoad, suspected.probeAlarmTime = 0, 0
	s.forgetMembers(w)
	for _, service := range w.members {
		if maxAttempts := s.plan.Services[service].MaxAttempts; maxAttempts > 0 && s.lateness.busy.Test(uint(service)) {
			if witnesses[service].isFailing {
				w.Threshold = min(w.Threshold, w.Limit) // each overshoot would use attempts
			}
			for _, id := range s.listAllInstances(service) {
				if s.state.GetInstance(id).IsExhausted(maxAttempts) {
					s.ExcuseAttempts(batch, id, 1) // the test needs an attempt
				}
			}
		}
	}
}

// forgetMembers discards what has been measured under an overload. It says nothing about later starts, or about other dependencies.
func (s *Scheduler) forgetMembers(w *serviceWindow) {
	var keys []ledger.WindowKey
	for _, id := range w.members {
		if s.lateness.busy.Test(uint(id)) {
			keys = s.listSuspects(id, keys)
			for _, key := range keys {
				s.windows.getSuspect(key).evidence = 0
			}
			s.lateness.forgetStarts(id)
			s.discardSample(id)
		}
	}
}

// followTest takes the outcomes of a member. It returns true while its delays are part of the test, and no evidence for another.
func (s *Scheduler) followTest(now clock.Instant, w *serviceWindow, id region.ServiceID, recent outcomes) (isUnderTest bool) {
	p := &s.lateness.progress[id]
	late, isWitness := w.witnesses[id]
	slowSeconds := max(refutingShare*late.age, max(slowFactor*late.expectedSeconds, w.getDrainTime().Seconds()+2*late.expectedSeconds)+s.lateness.getLatencySeconds())
	switch {
	case isWitness && cmp.Or(recent.shortestSeconds, s.lateness.measureWait(now, id)) > slowSeconds && w.residue == 0 && (p.readyCount == 0 || recent.shortestSeconds > 0):
		delete(w.witnesses, id)
		w.slowCount++
		p.expectSlowStarts(slowFactor * late.age)
	case recent.shortestSeconds > 0:
		w.isProven = w.isProven || w.witnesses == nil && recent.onTimeCount > 0 || recent.shortestSeconds < provingShare*late.age
	}
	if recent.shortestSeconds > 0 {
		w.hasWorked = true
		if w.State == ledger.WindowDraining && w.residue == 0 {
			p.firstSurprise = 0 // it is as slow without load
		}
	}
	return w.State == ledger.WindowDraining || isWitness && !w.hasWorked
}

func (s *Scheduler) getTestTime(w *serviceWindow) time.Duration {
	return s.speed.ToClock(toDuration(testFactor*max(w.Overload.Age, 2*w.Overload.Expected, time.Minute).Seconds() + s.lateness.getLatencySeconds()))
}

func (s *Scheduler) advanceDrain(now clock.Instant, batch *ledger.Batch, w *serviceWindow) {
	ledgerTime := s.lateness.getLedgerTime(now)
	if s.preemptExcess(now, batch, w) > 0 { // the dependency's time begins when they have exited
		w.setState(ledger.WindowDraining, ledgerTime+s.speed.ToClock(w.getDrainTime()+windowReviewInterval))
		return
	}
	hasResidue := 4*float64(w.residue) > w.limit*w.share
	switch {
	case !w.IsOwn && s.failsProbes(w.Service): // its dependents' gates are closed anyway
		w.isChanged, w.Overload.Signal = w.isChanged || w.Overload.Signal != ledger.SignalFailingProbes, ledger.SignalFailingProbes
		return
	case w.Overload.Signal == ledger.SignalFailingProbes:
		w.isProven = true
	case ledgerTime < w.Deadline:
		return
	case w.hasWorked:
	case ledgerTime < w.Deadline+s.speed.ToClock(w.Overload.Age-w.getDrainTime()), hasResidue && ledgerTime < w.Deadline+maxResidueFactor*s.getTestTime(w):
		return
	}
	s.timeSurvivors(now, w)
	w.limit, w.residue = w.limit+float64(w.residue)/w.share, 0
	w.setState(ledger.WindowTesting, ledgerTime+s.getTestTime(w))
}

// timeSurvivors ends a drain. The starts that it has not ended, as during a pause, can then be evidence again.
func (s *Scheduler) timeSurvivors(now clock.Instant, w *serviceWindow) {
	for _, service := range w.members {
		if s.services[service].startingCount == s.lateness.progress[service].countTimed() {
			continue
		}
		for _, id := range s.plan.Services[service].Instances {
			if number := s.instances[id].cohort; number != 0 && number <= s.lateness.progress[service].forgottenNumber {
				s.lateness.joinCohort(now, id, true)
			}
		}
	}
}

// advanceTest confirms a window, or removes one that has not made any start faster.
func (s *Scheduler) advanceTest(now clock.Instant, batch *ledger.Batch, w *serviceWindow) {
	ledgerTime, isBusy := s.lateness.getLedgerTime(now), w.longestSeconds > 0
	w.wasIdle = w.wasIdle || !isBusy
	switch {
	case !w.isProven && w.slowCount > len(w.witnesses) && w.Overload.Signal != ledger.SignalFailingProbes:
		s.refuteWindow(w)
	case w.State == ledger.WindowDraining:
	case w.isProven:
		w.setState(ledger.WindowConfirmed, 0)
		w.minLimit = min(w.minLimit, w.limit/2)
		s.excuseWitnesses(batch, w)
	case ledgerTime < w.Deadline:
	case w.hasWorked && isBusy: // its starts finish, and have shown neither
		w.raiseMinLimit()
		w.setState(ledger.WindowTesting, ledgerTime+s.getTestTime(w))
	case !w.hasWorked && (w.wasIdle || !isBusy): // it has had no start for a whole test
		w.wasIdle = false
		w.setState(ledger.WindowTesting, ledgerTime+s.getTestTime(w))
	default:
		s.refuteWindow(w)
	}
}

// refuteWindow has the witnesses expected to be slow, so that another test needs a wait several times as long. It then drains for longer.
func (s *Scheduler) refuteWindow(w *serviceWindow) {
	for _, id := range w.members {
		if late, isWitness := w.witnesses[id]; s.lateness.busy.Test(uint(id)) && (isWitness || w.witnesses == nil) {
			s.lateness.progress[id].expectSlowStarts(slowFactor * cmp.Or(late.age, w.Overload.Age.Seconds()))
		}
	}
	s.windows.getSuspect(w.WindowKey).refutedCount = w.CutCount
	s.removeWindow(w)
}

func (s *Scheduler) excuseWitnesses(batch *ledger.Batch, w *serviceWindow) {
	for _, service := range w.members {
		if _, isWitness := w.witnesses[service]; !isWitness && w.witnesses != nil {
			continue
		}
		for _, id := range s.listAllInstances(service) {
			if failureCount := s.state.GetInstance(id).Failures; failureCount > 0 {
				s.ExcuseAttempts(batch, id, int(failureCount))
			}
		}
	}
}

// preemptExcess preempts the newest starts of a draining window, and leaves half of it to new ones.
func (s *Scheduler) preemptExcess(now clock.Instant, batch *ledger.Batch, w *serviceWindow) (preemptedCount int) {
	if w.load <= w.getSize() && w.residue == 0 {
		return 0
	}
	ledgerTime, residue, drainSize := s.lateness.getLedgerTime(now), w.load, int(w.getDrainSize())
	var starts []region.InstanceID
	for _, service := range w.members {
		if s.services[service].getWindowLoad() == 0 {
			continue
		}
		for _, id := range s.listAllInstances(service) {
			if s.GetPreemptionTime(id, ledger.PreemptionOverload) != clock.Never {
				starts = append(starts, id)
				residue--
			} else if s.state.GetInstance(id).AdvisoryPreemption != 0 && ledgerTime < w.Deadline {
				residue--
			}
		}
	}
	w.residue = max(0, min(residue, w.load-w.timedCount))
	// Starts of the drain itself can exceed its size for a moment, as the residue ends.
	if len(starts) <= drainSize || len(starts) <= 2*drainSize && ledgerTime > w.Overload.Time {
		return 0
	}
	slices.SortStableFunc(starts, func(a, b region.InstanceID) int { return cmp.Compare(s.getStartTime(a), s.getStartTime(b)) })
	return s.PreemptStarts(now, batch, ledger.PreemptionOverload, starts[drainSize/2:], fmt.Sprintf("%s: %v", s.plan.Services[w.Service].Name, w.Overload))
}
