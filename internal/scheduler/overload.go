package scheduler

import (
	"cmp"
	"math"
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
)

// Evidence is in nats: e^-evidence is the probability of so long a wait without an overload. journal/windows.md has the measurements.
const (
	// minEvidence applies if all of the region's instances are late. A part of them needs sizeWeight times the logarithm of
	// its share more, so that thousands of small services cause fewer false alarms than one large service.
	minEvidence = 4.0
	sizeWeight  = 1.25
	// unknownCauseEvidence is required in addition if no dependency explains the delay, or the suspect has carried a greater load.
	unknownCauseEvidence = 2.0
	// knownErrorEvidence less is required once the region has had an overload.
	knownErrorEvidence = 2.5
	// clearingEvidence is what a service whose starts finish normally takes from each of its dependencies in a review.
	clearingEvidence = 4.0
	// Suspects within tiedEvidence of the strongest explain the late starts equally well.
	tiedEvidence = 1.0
	// minWitnessSurprise is that of a service whose starts count as late.
	minWitnessSurprise = 0.3
	// Some service must have minStrongestSurprise. Many mild delays may be one error in all of their estimates, or a mild overload that only needs a smaller window.
	minStrongestSurprise = 3
	// minOverloadingCount is the smallest load that opens a window. One late service needs minSoleCount: a few replicas more likely replay their logs.
	minOverloadingCount, minSoleCount = 8, 16
	// One late service gets the window instead of its dependency if others have minBystanderShare of the load.
	minBystanderShare = 0.1
	// A dependency must fail its probes for probeAlarmSeconds, in which its dependents do not finish normally.
	// repeatedAlarmSeconds suffice the next time: a collapse ends early if start_timeout removes its load, and recurs with the retries.
	probeAlarmSeconds, repeatedAlarmSeconds = 20, 2
	// A load counts as carried once it has lasted for about loadSmoothingSeconds.
	loadSmoothingSeconds = 60
)

// suspect is the evidence that one dependency, or something unknown behind one service, is overloaded. It is a cumulative sum:
// each late service adds the surprise that it has gained, and each that gets a start through takes some away.
type suspect struct {
	evidence                float64
	steadyLoad, carriedLoad float64 // the second is the highest steadyLoad under which starts have finished
	probeAlarmTime          float64 // since when its probes have failed under load, or 0
	probeAlarmCount         int     // how often they have begun to, since its dependents last worked
	refutedCount            int     // the CutCount of its last window that had no effect
	reviewNumber            uint32
	tally
}

// tally sums the services of one review.
type tally struct {
	load, lateCount, lateServiceCount int32
	surprise, gain                    float64
	maxSurprise                       float64
	hasWorked                         bool
}

// attribution finds the smallest cause that explains late starts.
type attribution struct {
	suspects     []suspect // two for each service; see getSuspect
	reviewed     []ledger.WindowKey
	reviewNumber uint32
}

func (a *attribution) getSuspect(key ledger.WindowKey) *suspect {
	if key.IsOwn {
		return &a.suspects[2*key.Service+1]
	}
	return &a.suspects[2*key.Service]
}

// listSuspects returns the keys of the windows that can bound a service. The last is its own.
func (s *trackedState) listSuspects(service region.ServiceID, keys []ledger.WindowKey) []ledger.WindowKey {
	keys = keys[:0]
	addDependency := func(id region.ServiceID) {
		if key := (ledger.WindowKey{Service: id}); s.plan.Services[id].Type != manifest.TypeOneshot && !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	for _, id := range s.plan.Services[service].Dependencies {
		if edge := &s.plan.Edges[id]; !edge.Soft {
			addDependency(edge.To)
		}
	}
	for _, edge := range s.state.ListObservedDependencies(service) {
		addDependency(edge.Dependency)
	}
	return append(keys, ledger.WindowKey{Service: service, IsOwn: true})
}

func (a *attribution) beginReview() { a.reviewNumber, a.reviewed = a.reviewNumber+1, a.reviewed[:0] }

// addTally takes a service's part in the present review.
func (a *attribution) addTally(key ledger.WindowKey, added tally) {
	s := a.getSuspect(key)
	if s.reviewNumber != a.reviewNumber {
		if s.reviewNumber+1 != a.reviewNumber {
			*s = suspect{carriedLoad: s.carriedLoad, probeAlarmCount: s.probeAlarmCount, refutedCount: s.refutedCount}
		}
		s.reviewNumber, s.tally = a.reviewNumber, tally{}
		a.reviewed = append(a.reviewed, key)
	}
	s.tally = tally{s.load + added.load, s.lateCount + added.lateCount, s.lateServiceCount + added.lateServiceCount, s.surprise + added.surprise, s.gain + added.gain, max(s.maxSurprise, added.surprise), s.hasWorked || added.hasWorked}
}

func (s *suspect) update(elapsedSeconds float64) {
	s.evidence = max(0, min(s.evidence+s.gain, s.surprise))
	s.steadyLoad = min(float64(s.load), s.steadyLoad+(float64(s.load)-s.steadyLoad)*min(1, elapsedSeconds/loadSmoothingSeconds))
	if s.hasWorked {
		s.probeAlarmCount = 0
	}
	if s.hasWorked && s.evidence == 0 {
		s.carriedLoad = max(s.carriedLoad, s.steadyLoad)
	}
}

func (s *suspect) hasProbeAlarm(seconds float64) bool {
	failingSeconds := seconds - s.probeAlarmTime
	return s.probeAlarmTime > 0 && (failingSeconds >= probeAlarmSeconds || s.probeAlarmCount > 1 && failingSeconds >= repeatedAlarmSeconds)
}

// failsProbes reports whether only failing probes keep a service below min_ready, and no dependency of its own explains them.
func (s *trackedState) failsProbes(id region.ServiceID) bool {
	ready := s.state.ReadySet()
	return s.services[id].unreadyCount > 0 && !ready.IsServiceReady(id) &&
		ready.CountReady(id)+int(s.services[id].unreadyCount) >= s.state.GetMinReady(id) && s.hasHardDependencies(id)
}

// verdict is a suspect with enough evidence.
type verdict struct {
	key           ledger.WindowKey
	margin        float64 // of its evidence over what is required
	isProbeSignal bool
	isLimiting    bool // it has a window, which the load has reached
}

// judgeSuspect returns a negative margin unless a suspect's window must be cut.
func (s *Scheduler) judgeSuspect(seconds float64, key ledger.WindowKey) verdict {
	suspected, acquitted := s.windows.getSuspect(key), verdict{key: key, margin: math.Inf(-1)}
	if suspected.evidence < minEvidence-tiedEvidence && suspected.probeAlarmTime == 0 {
		return acquitted
	}
	existing := s.windows.byKey[key]
	isLimiting := existing != nil && !existing.isPrecaution() && existing.isBinding(suspected.load)
	switch {
	case suspected.load < minOverloadingCount && (!isLimiting || suspected.load < 2), existing != nil && existing.State == ledger.WindowDraining:
		return acquitted
	case suspected.hasProbeAlarm(seconds):
		return verdict{key: key, margin: math.Inf(1), isProbeSignal: true}
	case !isLimiting && suspected.lateServiceCount < 2 && suspected.lateCount < minSoleCount:
		return acquitted
	case suspected.maxSurprise < minStrongestSurprise:
		return verdict{key: key, margin: math.Inf(-1), isLimiting: isLimiting}
	}
	lateCount := float64(max(1, suspected.lateCount))
	if isLimiting { // it is a known suspect, whatever its size
		return verdict{key: key, isLimiting: true, margin: suspected.evidence - minEvidence - unknownCauseEvidence - math.Log(float64(suspected.load)/lateCount)}
	}
	required := minEvidence + sizeWeight*math.Log(float64(len(s.instances))/lateCount)
	if s.windows.hasOverload {
		required = max(minEvidence, required-knownErrorEvidence)
	}
	if key.IsOwn || float64(suspected.load) <= bindingShare*suspected.carriedLoad {
		required += unknownCauseEvidence
	}
	return verdict{key: key, margin: suspected.evidence - required}
}

// findOverload ends a review. Of the suspects that explain the late starts equally well it prefers one with a limiting window,
// and then the one with the fewest dependents, whose window restricts least if it is the wrong one.
func (s *Scheduler) findOverload(seconds, elapsedSeconds float64) (found verdict, exists bool) {
	var verdicts []verdict
	limitingEvidence := math.Inf(-1)
	for _, key := range s.windows.reviewed {
		suspected := s.windows.getSuspect(key)
		suspected.update(elapsedSeconds)
		if key.IsOwn || suspected.hasWorked || !s.failsProbes(key.Service) {
			suspected.probeAlarmTime = 0
		} else if suspected.probeAlarmTime == 0 {
			suspected.probeAlarmTime, suspected.probeAlarmCount = seconds, suspected.probeAlarmCount+1
		}
		judged := s.judgeSuspect(seconds, key)
		if judged.isLimiting {
			limitingEvidence = max(limitingEvidence, suspected.evidence)
		}
		if judged.margin > -tiedEvidence {
			verdicts = append(verdicts, judged)
		}
	}
	bestMargin := -1.0
	verdicts = slices.DeleteFunc(verdicts, func(judged verdict) bool {
		return !judged.isLimiting && !judged.isProbeSignal && s.windows.getSuspect(judged.key).evidence < limitingEvidence+tiedEvidence
	})
	for _, judged := range verdicts {
		bestMargin = max(bestMargin, judged.margin)
	}
	if bestMargin < 0 {
		return verdict{}, false
	}
	verdicts = slices.DeleteFunc(verdicts, func(judged verdict) bool { return judged.margin < bestMargin-tiedEvidence })
	return s.spareBystanders(slices.MinFunc(verdicts, func(a, b verdict) int {
		return cmp.Compare(s.countMemberInstances(s.listMembers(a.key)), s.countMemberInstances(s.listMembers(b.key)))
	})), true
}

// spareBystanders moves a new window from a dependency to the only late service, if a drain would harm others. That service
// may be broken. If the dependency is overloaded after all, the others become late too.
func (s *Scheduler) spareBystanders(found verdict) verdict {
	suspected := s.windows.getSuspect(found.key)
	if found.key.IsOwn || found.isProbeSignal || found.isLimiting || suspected.lateServiceCount != 1 {
		return found
	}
	var witness region.ServiceID
	var otherLoad, otherIdleCount int32
	for _, id := range s.listMembers(found.key) {
		if s.lateness.progress[id].delay.surprise >= minWitnessSurprise {
			witness = id
		} else {
			otherLoad, otherIdleCount = otherLoad+s.services[id].getWindowLoad(), otherIdleCount+s.services[id].idleCount
		}
	}
	if float64(otherLoad) >= minBystanderShare*float64(suspected.load) || s.lateness.progress[witness].delay.isFailing && otherLoad+otherIdleCount > 0 {
		found.key = ledger.WindowKey{Service: witness, IsOwn: true}
	}
	return found
}

// describeOverload also returns the late members, unless failing probes are the evidence.
func (s *Scheduler) describeOverload(now clock.Instant, found verdict, members []region.ServiceID) (overload ledger.Overload, witnesses map[region.ServiceID]delay) {
	overload, witnesses = ledger.Overload{Load: int(s.windows.getSuspect(found.key).load), Moment: s.getMoment(now)}, map[region.ServiceID]delay{}
	if found.isProbeSignal {
		overload.Signal = ledger.SignalFailingProbes
		return overload, nil
	}
	var ageSum, expectedSum float64
	failedCount := 0
	for _, service := range members {
		late := s.lateness.progress[service].delay
		if late.surprise < minWitnessSurprise {
			continue
		}
		witnesses[service], overload.LateCount = late, overload.LateCount+int(late.count)
		ageSum, expectedSum = ageSum+float64(late.count)*late.age, expectedSum+float64(late.count)*late.expectedSeconds
		if late.isFailing {
			failedCount += int(late.count)
		}
	}
	lateCount := float64(max(1, overload.LateCount))
	overload.ServiceCount, overload.Age, overload.Expected = len(witnesses), toDuration(ageSum/lateCount), toDuration(expectedSum/lateCount)
	if 2*failedCount > overload.LateCount {
		overload.Signal = ledger.SignalFailedAttempts
	}
	return overload, witnesses
}
