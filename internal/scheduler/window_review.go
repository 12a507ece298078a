package scheduler

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
)

const (
	windowReviewInterval = 2 * time.Second
	// takeoverDelay lets a new leader hear of the starts that have finished without one. It does not scale with the speed.
	takeoverDelay = 10 * time.Second
	// A full window doubles after stallFactor times the longest expected start and overdueMargin without a start on time.
	stallFactor = 3
	// A service shows that its dependencies work if its starts finish at minWorkingRate of the normal rate.
	// Even in a collapse a few of thousands do.
	minWorkingRate = 0.25
	// While over maxBacklogShare of the machines have a launch backlog, the age of a grant says nothing about a dependency.
	maxBacklogShare = 0.05
)

// windowTally sums the members of a window in one review.
type windowTally struct {
	score          float64
	onTimeCount    int32
	timedCount     int32   // of the running starts
	longestSeconds float64 // of the expected durations; 0 if no member is starting or retrying
}

func (s *Scheduler) getReviewDeadline() clock.Instant {
	isTimed := func(w *serviceWindow) bool { return w.State != ledger.WindowConfirmed }
	switch {
	case !s.IsInferenceEnabled(ledger.InferenceWindows), s.lateness.busy.None() && !slices.ContainsFunc(s.windows.open, isTimed):
		return clock.Never
	case len(s.windows.open) == 0: // a heartbeat comes sooner, so that a healthy recovery has the same batches as without windows
		return s.windows.nextReviewTime.Add(s.speed.ToClock(2 * windowReviewInterval))
	default:
		return s.windows.nextReviewTime
	}
}

// reviewWindows weighs the evidence since the last review, and adds the resulting records, preemptions and excuses to batch.
// It visits the services that are starting, and no instance unless a window is draining.
func (s *Scheduler) reviewWindows(now clock.Instant, batch *ledger.Batch) {
	if now < s.windows.nextReviewTime || s.getReviewDeadline() == clock.Never {
		return
	}
	elapsedSeconds := min(s.speed.ToScenario(now.Sub(s.windows.lastReviewTime)), firstDrainTime).Seconds()
	s.windows.lastReviewTime, s.windows.nextReviewTime = now, now.Add(max(s.speed.ToClock(windowReviewInterval), minPassInterval))
	s.windows.beginReview()
	areLaunchesLate := float64(s.backlogs.Count()) > maxBacklogShare*float64(len(s.plan.Machines))
	var keys []ledger.WindowKey
	for index := range s.lateness.busy.EachSet() {
		keys = s.listSuspects(region.ServiceID(index), keys)
		added := s.reviewService(now, region.ServiceID(index), elapsedSeconds, areLaunchesLate)
		for _, key := range keys {
			s.windows.addTally(key, added)
		}
	}
	found, exists := s.findOverload(s.lateness.toSeconds(now), elapsedSeconds)
	if exists && now >= s.windows.earliestCutTime && !s.state.IsPaused() && !s.state.IsStandby() {
		s.cutWindow(now, batch, found)
	}
	for _, w := range slices.Clone(s.windows.open) {
		s.advanceWindow(now, batch, w)
	}
	s.updatePrecautions(now)
	batch.Windows, s.windows.removals = s.windows.removals, nil
	for _, w := range s.windows.open {
		if w.isChanged {
			batch.Windows = append(batch.Windows, w.takeRecord())
		}
	}
}

// reviewService passes the outcomes of a service's starts to its windows, and returns its evidence about its dependencies.
func (s *Scheduler) reviewService(now clock.Instant, id region.ServiceID, elapsedSeconds float64, areLaunchesLate bool) tally {
	p, service := &s.lateness.progress[id], &s.services[id]
	if areLaunchesLate || s.isDependencyMissing(id) {
		s.lateness.restartClocks(now, id)
	}
	recent, expectedSeconds := s.lateness.takeOutcomes(now, id), s.lateness.getExpectedSeconds(id)
	isWitness := s.plan.Services[id].StartTogether == manifest.TogetherNone // a member may wait for another
	if !isWitness {
		recent.score = max(0, recent.score)
	}
	for _, w := range service.windows {
		w.windowTally = windowTally{w.score + recent.score, w.onTimeCount + recent.onTimeCount, w.timedCount + p.countTimed(), max(w.longestSeconds, expectedSeconds)}
		if w.State != ledger.WindowConfirmed {
			isWitness = !s.followTest(now, w, id, recent) && isWitness
		}
	}
	p.delay = delay{}
	if isWitness {
		p.delay = s.lateness.measureDelay(now, id)
	}

	added := tally{load: service.getWindowLoad() + s.lateness.countRetrying(id), surprise: p.delay.surprise}
	if p.delay.surprise >= minWitnessSurprise {
		added.lateCount, added.lateServiceCount = p.delay.count, 1
	}
	workingShare := min(1, float64(recent.workingCount)/(minWorkingRate*float64(max(1, added.load))*elapsedSeconds/expectedSeconds))
	// A surprise counts once, although it varies as starts come and go.
	added.gain, added.hasWorked = max(0, p.delay.surprise-p.countedSurprise)-clearingEvidence*workingShare, workingShare == 1
	if added.hasWorked || p.delay.surprise == 0 || p.delay.surprise > p.countedSurprise {
		p.countedSurprise = p.delay.surprise
	}
	if added.load == 0 {
		p.delay = delay{}
		s.lateness.busy.Clear(uint(id))
	}
	return added
}

// shrinkWindows follows a failed attempt at once. By the next review its retry would be running under the same load.
func (s *Scheduler) shrinkWindows(id region.ServiceID) {
	for _, w := range s.services[id].windows {
		if w.State != ledger.WindowDraining && !s.isDependencyMissing(id) {
			w.failedCount++
			w.adjustLimit(-1, w.failedCount)
		}
	}
}

// isDependencyMissing reports whether the starts of a service may wait for a declared, observed or requested one.
func (s *Scheduler) isDependencyMissing(id region.ServiceID) bool {
	return !s.services[id].isGateOpen && s.lacksHardDependency(id) || len(s.listMissingDependencies(id))+len(s.listSuspectedDependencies(id)) > 0
}

// advanceWindow ends the review of a window.
//
// Invariant: without new evidence a window withholds starts for a bounded time. A drain and a test have deadlines. After
// them each start that is on time raises the limit, and the limit doubles whenever a full window has none for long.
func (s *Scheduler) advanceWindow(now clock.Instant, batch *ledger.Batch, w *serviceWindow) {
	wasFull := w.isFull()
	w.share = s.computeRunningShare(w.WindowKey)
	stallTime := s.speed.ToClock(toDuration(stallFactor*w.longestSeconds) + overdueMargin)
	if !wasFull || w.onTimeCount > 0 || w.State == ledger.WindowDraining {
		w.progressTime = now
	} else if now.Sub(w.progressTime) > stallTime {
		w.progressTime = now
		w.doubleLimit()
	}
	if w.State == ledger.WindowDraining {
		s.advanceDrain(now, batch, w)
	} else if suspected := s.windows.getSuspect(w.WindowKey); suspected.evidence > maxWorkingSurprise && suspected.gain > 0 {
		w.adjustLimit(min(0, w.score), w.onTimeCount)
	} else {
		w.adjustLimit(w.score, w.onTimeCount)
	}
	if w.State != ledger.WindowDraining && !w.isPrecaution() && w.limit >= float64(w.instanceCount) {
		s.removeWindow(w)
	} else if w.State != ledger.WindowConfirmed {
		s.advanceTest(now, batch, w)
	}
	w.windowTally, w.failedCount = windowTally{}, 0
	s.needsPass = s.needsPass || wasFull && !w.isFull()
}

func toDuration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
