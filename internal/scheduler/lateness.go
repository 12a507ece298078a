package scheduler

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

// Times in this file are seconds of the manifest's time. journal/windows.md has the measurements behind the values.
const (
	cohortSeconds = 0.25
	// A start is on time up to onTimeFactor times the baseline of its service, and shows that its dependencies work up to workingFactor times.
	onTimeFactor, workingFactor = 1.3, 2
	// A service whose first start was more surprising than this may have been slowed, so its starts show nothing.
	maxWorkingSurprise = 2
	// maxGuessedLateCount starts of a service can be late by its estimate alone. Each counts half.
	maxGuessedLateCount = 16
	// baselineSigma is how much the durations of all starts of one service may change together without an overload.
	baselineSigma = 0.3
	// Of the starts that are on schedule, at most 1/(2x²) and minStragglerShare more take over x times the median.
	minStragglerShare = 0.04
	// latencySeconds allows for what delays any start: its launch, the interval of its probe, and a busy machine.
	// It is at least minLatency on the clock, which a drill does not speed up.
	latencySeconds, minLatency = 10.0, 2 * time.Second
)

// lateness measures how far the running starts of each service are behind. Nothing finishes in a collapse, so the ages of
// unfinished starts are the evidence. It decides nothing.
type lateness struct {
	*trackedState
	progress       []serviceProgress // by service
	busy           bitset.BitSet     // by service: its progress has changed or may change with time
	estimateErrors estimateErrors
	cohortCount    uint32
	// clockOffset converts the clock to ledger time, which is also right on a node that replays its log.
	clockOffset time.Duration
}

// cohort is the starts of one service that were granted within cohortSeconds.
type cohort struct {
	number       uint32
	runningCount int32
	size         int32 // includes the starts of this cohort, and of later ones, that have become ready
	isLate       bool  // its running starts have been counted as such
	isResumed    bool  // its starts began before grantTime, so their durations are unknown
	grantTime    float64
	baseline     float64 // of its service at that time
}

type serviceProgress struct {
	cohorts         []cohort // oldest first; each has a running start
	forgottenNumber uint32   // of the last cohort before forgetStarts
	baseline        float64  // the typical duration of a start, or 0 until half of a sample has finished
	firstBaseline   float64
	// readyCount starts have taken readySeconds in all. They are the fastest, until there is a baseline.
	readyCount       int32
	readySeconds     float64
	guessedLateCount int32
	// slowSeconds is how long its starts have run without load and without becoming ready, or 0 once one has.
	slowSeconds float64
	// firstSurprise is that of its first ready instance.
	firstSurprise float64
	// failureCount counts the attempts that have failed since one succeeded. The first of them was granted at failureTime.
	failureCount    int32
	lastFailureTime float64
	failureTime     float64
	recent          outcomes
	// delay is that of the last review. The dependencies' evidence includes countedSurprise of it.
	delay           delay
	countedSurprise float64
}

// outcomes counts the starts of a service since takeOutcomes. A start is either on time or late, once.
type outcomes struct {
	onTimeCount, workingCount int32
	// score has 1 for each start in normal time, which falls to 0 at onTimeFactor times that, and -1 for each late one.
	score           float64
	shortestSeconds float64 // of those that became ready, or 0
}

// delay is the part of a service's starts that is least likely to be as late as it is.
type delay struct {
	surprise             float64 // -ln of that probability, if no dependency is overloaded
	count                int32
	age, expectedSeconds float64
	isFailing            bool
}

// isWorseThan weighs the number of starts as judgeSuspect does.
func (d delay) isWorseThan(other delay) bool {
	if min(d.surprise, other.surprise) < 1 {
		return d.surprise > other.surprise
	}
	return d.surprise+math.Log(float64(d.count)) > other.surprise+math.Log(float64(other.count))
}

func newLateness(now clock.Instant, tracked *trackedState) lateness {
	return lateness{
		trackedState: tracked, progress: make([]serviceProgress, len(tracked.services)),
		estimateErrors: newEstimateErrors(), clockOffset: tracked.state.Time() - now.Sub(0),
	}
}

// followLedgerTime precedes the changes of each entry.
func (l *lateness) followLedgerTime(now clock.Instant) {
	l.clockOffset = max(l.clockOffset, l.state.Time()-now.Sub(0))
}

func (l *lateness) getLedgerTime(now clock.Instant) time.Duration { return now.Sub(0) + l.clockOffset }

func (l *lateness) toSeconds(now clock.Instant) float64 {
	return l.getLedgerTime(now).Seconds() * float64(l.speed)
}

// joinCohort begins to time a start. It must not precede one of the same service that is being timed.
// With isResumed the start began earlier, as on a machine that has been silent.
func (l *lateness) joinCohort(grantTime clock.Instant, id region.InstanceID, isResumed bool) {
	service, seconds := l.plan.Instances[id].Service, l.toSeconds(grantTime)
	p := &l.progress[service]
	if len(p.cohorts) == 0 || seconds-p.cohorts[len(p.cohorts)-1].grantTime > cohortSeconds || p.cohorts[len(p.cohorts)-1].isResumed != isResumed {
		l.cohortCount++
		p.cohorts = append(p.cohorts, cohort{number: l.cohortCount, grantTime: seconds, baseline: p.baseline, isResumed: isResumed})
		l.busy.Set(uint(service))
	}
	last := &p.cohorts[len(p.cohorts)-1]
	last.size++
	last.runningCount++
	l.instances[id].cohort = last.number
}

// startEnd says why a start is no longer timed.
type startEnd uint8

const (
	endedInconclusively startEnd = iota
	endedReady
	endedFailed
)

// leaveCohort takes a start that joinCohort has taken.
func (l *lateness) leaveCohort(now clock.Instant, id region.InstanceID, end startEnd) {
	service := l.plan.Instances[id].Service
	p := &l.progress[service]
	index, exists := slices.BinarySearchFunc(p.cohorts, l.instances[id].cohort, func(c cohort, number uint32) int { return cmp.Compare(c.number, number) })
	l.instances[id].cohort = 0
	if !exists { // see forgetStarts
		return
	}
	left := &p.cohorts[index]
	switch end {
	case endedReady:
		l.countReadyStart(service, max(l.toSeconds(now)-left.grantTime, cohortSeconds), left)
	case endedFailed:
		if p.failureCount == 0 {
			p.failureTime = left.grantTime
		}
		p.failureCount, p.lastFailureTime = p.failureCount+1, l.toSeconds(now)
		left.size--
	default:
		left.size--
	}
	left.runningCount--
	if left.runningCount == 0 {
		if index > 0 {
			p.cohorts[index-1].size += left.size
		}
		p.cohorts = slices.Delete(p.cohorts, index, index+1)
	}
}

func (l *lateness) countReadyStart(service region.ServiceID, seconds float64, left *cohort) {
	p := &l.progress[service]
	if left.isResumed {
		p.recent.onTimeCount, p.recent.workingCount, p.failureCount = p.recent.onTimeCount+1, p.recent.workingCount+1, 0
		return
	}
	if p.readyCount == 0 {
		estimate, startCount := l.getEstimateSeconds(service), l.services[service].startingCount
		p.firstSurprise = l.estimateErrors.predictFirstStart(estimate, startCount).computeSurprise(seconds - l.getLatencySeconds())
		if !l.mayBeSlowed(service) {
			l.estimateErrors.addSample(seconds/estimate, startCount)
		}
		if p.slowSeconds > 0 {
			p.firstSurprise = 0
		}
	}
	p.slowSeconds = 0
	isWorking := p.readyCount == 0 || seconds <= workingFactor*cmp.Or(p.baseline, p.extrapolateSeconds())+l.getLatencySeconds()
	if isWorking {
		p.readyCount, p.readySeconds = p.readyCount+1, p.readySeconds+seconds
	}
	if normalSeconds := l.getNormalSeconds(service, left); !left.isLate {
		p.recent.onTimeCount++
		p.recent.score += min(1, max(0, onTimeFactor*normalSeconds+cohortSeconds-seconds)/((onTimeFactor-1)*normalSeconds))
	}
	if p.firstSurprise < maxWorkingSurprise && isWorking {
		p.recent.workingCount++
	}
	p.recent.shortestSeconds, p.failureCount = min(seconds, cmp.Or(p.recent.shortestSeconds, seconds)), 0
}

// getEstimateSeconds lets a record only lengthen start_estimate. One from a start with empty databases may be far too short.
func (l *lateness) getEstimateSeconds(service region.ServiceID) float64 {
	return max(max(l.state.GetExpectedDuration(service), l.plan.Services[service].StartEstimate).Seconds(), cohortSeconds)
}

func (l *lateness) getLatencySeconds() float64 {
	return max(latencySeconds, l.speed.ToScenario(minLatency).Seconds())
}

// getExpectedSeconds returns the best guess for the duration of a service's next start.
func (l *lateness) getExpectedSeconds(service region.ServiceID) float64 {
	p := &l.progress[service]
	return max(p.slowSeconds, cmp.Or(p.baseline, max(p.extrapolateSeconds(), l.getEstimateSeconds(service))))
}

// extrapolateSeconds returns the typical duration that the fastest starts suggest, or 0.
func (p *serviceProgress) extrapolateSeconds() float64 {
	return onTimeFactor * p.readySeconds / float64(max(1, p.readyCount))
}

// setBaseline takes the mean of a sample of which half has finished. The rest may raise the baseline, but an overload not by much.
func (l *lateness) setBaseline(service region.ServiceID, seconds float64) {
	p := &l.progress[service]
	seconds = min(max(seconds, cohortSeconds), workingFactor*max(p.extrapolateSeconds(), l.getEstimateSeconds(service)))
	p.firstBaseline = cmp.Or(p.firstBaseline, seconds)
	p.baseline = min(seconds, onTimeFactor*p.firstBaseline)
}

// expectSlowStarts takes a duration that was no sign of an overload.
func (p *serviceProgress) expectSlowStarts(seconds float64) {
	p.slowSeconds, p.firstSurprise = max(p.slowSeconds, seconds), 0
}

func (p *serviceProgress) countTimed() (startCount int32) {
	for _, timed := range p.cohorts {
		startCount += timed.runningCount
	}
	return startCount
}

// forgetDurations follows the loss of a service's last ready instance. It starts cold again.
func (p *serviceProgress) forgetDurations() {
	p.baseline, p.firstBaseline, p.firstSurprise, p.readyCount, p.readySeconds, p.guessedLateCount = 0, 0, 0, 0, 0, 0
}

// forgetStarts stops timing the present starts of a service.
func (l *lateness) forgetStarts(service region.ServiceID) {
	p := &l.progress[service]
	p.cohorts, p.forgottenNumber, p.failureCount, p.recent = nil, l.cohortCount, 0, outcomes{}
	if p.baseline == 0 || p.firstSurprise >= maxWorkingSurprise {
		p.forgetDurations()
	}
	p.firstBaseline = 0
}

// getNormalSeconds returns the duration by which the starts of a cohort are scored. If a service's first starts, which may
// be slowed, were its only standard, a window with many small services would grow without end.
func (l *lateness) getNormalSeconds(service region.ServiceID, scored *cohort) float64 {
	p := &l.progress[service]
	if p.guessedLateCount >= maxGuessedLateCount {
		return cmp.Or(scored.baseline, onTimeFactor*l.getExpectedSeconds(service))
	}
	guess := max(p.slowSeconds, l.getEstimateSeconds(service)*l.estimateErrors.typicalRatio)
	return min(guess, cmp.Or(scored.baseline, guess))
}

// restartClocks makes the running starts of a service count from now, and forgets its failed attempts.
func (l *lateness) restartClocks(now clock.Instant, service region.ServiceID) {
	p := &l.progress[service]
	p.failureCount, p.recent.score = 0, max(0, p.recent.score)
	for i := range p.cohorts {
		p.cohorts[i].grantTime, p.cohorts[i].isResumed = l.toSeconds(now), true
	}
}

// takeOutcomes first counts the running starts that have become late.
func (l *lateness) takeOutcomes(now clock.Instant, service region.ServiceID) outcomes {
	p := &l.progress[service]
	for i := range p.cohorts {
		if late := &p.cohorts[i]; !late.isLate && l.toSeconds(now)-late.grantTime > onTimeFactor*l.getNormalSeconds(service, late)+2*cohortSeconds {
			late.isLate = true
			if guessCount := min(late.runningCount, maxGuessedLateCount-p.guessedLateCount); guessCount > 0 {
				p.guessedLateCount, p.recent.score = p.guessedLateCount+guessCount, p.recent.score-float64(guessCount)/2
			} else {
				p.recent.score -= float64(late.runningCount)
			}
		}
	}
	taken := p.recent
	p.recent = outcomes{}
	return taken
}

// measureWait returns the age of a service's oldest start, or of its first failed attempt in a row, or 0.
func (l *lateness) measureWait(now clock.Instant, service region.ServiceID) float64 {
	switch p := &l.progress[service]; {
	case p.failureCount > 0:
		return l.measureFailures(now, service)
	case len(p.cohorts) > 0:
		return l.toSeconds(now) - p.cohorts[0].grantTime
	default:
		return 0
	}
}

// measureFailures returns for how long a service's attempts have failed. A wait for a retry does not count, unless none may follow.
func (l *lateness) measureFailures(now clock.Instant, service region.ServiceID) float64 {
	p := &l.progress[service]
	if l.hasUsedAttempts(service) {
		return l.toSeconds(now) - p.failureTime
	}
	seconds := p.lastFailureTime - p.failureTime
	if len(p.cohorts) > 0 {
		seconds += l.toSeconds(now) - max(p.lastFailureTime, p.cohorts[0].grantTime)
	}
	return seconds
}

func (l *lateness) hasUsedAttempts(service region.ServiceID) bool {
	return l.plan.Services[service].MaxAttempts > 0 && l.state.IsServiceFailed(service)
}

// countRetrying returns about how many instances of a service wait after a failed attempt.
func (l *lateness) countRetrying(service region.ServiceID) int32 {
	return min(l.progress[service].failureCount, l.services[service].idleCount)
}

// measureDelay takes two explanations into account. The whole service may be slower than expected, however many starts it
// has. Or the late starts may be stragglers, which is likely only if they are few.
func (l *lateness) measureDelay(now clock.Instant, service region.ServiceID) (worst delay) {
	p, seconds := &l.progress[service], l.toSeconds(now)
	consider := func(count, size int32, age float64, isFailing bool) {
		lateSeconds, estimate := age-l.getLatencySeconds(), l.getEstimateSeconds(service)
		if lateSeconds <= l.plan.Services[service].StartEstimate.Seconds() && (!isFailing || !l.hasUsedAttempts(service)) { // some instances may need all of it, however fast the others are
			return
		}
		surprise, median := math.Inf(1), max(p.slowSeconds, cmp.Or(p.baseline, p.extrapolateSeconds()))
		if median > 0 {
			surprise = logNormal{median, baselineSigma}.computeSurprise(lateSeconds)
		}
		rivalCount := count
		if p.readyCount > 0 && p.baseline == 0 {
			rivalCount = 1
		}
		surprise = min(surprise, l.estimateErrors.predictFirstStart(estimate, rivalCount).computeSurprise(lateSeconds))
		if isFailing && l.hasUsedAttempts(service) { // no further evidence can come
			surprise = max(surprise, minStrongestSurprise)
		}
		candidate := delay{min(surprise, computeStragglerSurprise(count, size, lateSeconds/l.getExpectedSeconds(service))), count, age, l.getExpectedSeconds(service), isFailing}
		if candidate.isWorseThan(worst) {
			worst = candidate
		}
	}
	if p.firstSurprise >= maxWorkingSurprise && len(p.cohorts) > 0 { // a late finish keeps the evidence of its wait
		worst = delay{min(p.firstSurprise, p.countedSurprise), 1, p.readySeconds / float64(p.readyCount), l.getEstimateSeconds(service), false}
	}
	var count, size int32
	// The cohorts are considered at geometrically growing counts, which bounds the cost for a service with thousands of them.
	for i, nextCount := 0, int32(1); i < len(p.cohorts); i++ {
		count, size = count+p.cohorts[i].runningCount, size+p.cohorts[i].size
		if count >= nextCount || i == len(p.cohorts)-1 {
			consider(count, size, seconds-p.cohorts[i].grantTime, false)
			nextCount = count + count/2
		}
	}
	// A service that declares no dependency, and keeps failing, is far more likely broken.
	if failedCount := min(p.failureCount, l.services[service].idleCount+l.services[service].startingCount); failedCount > 0 && len(l.plan.Services[service].Dependencies) > 0 {
		consider(failedCount, failedCount, l.measureFailures(now, service), true)
	}
	return worst
}

// computeStragglerSurprise returns the Chernoff bound for count of size independent starts to take over ratio times their median.
func computeStragglerSurprise(count, size int32, ratio float64) float64 {
	probability, share := 0.5/max(1, ratio*ratio)+minStragglerShare, float64(count)/float64(size)
	if share <= probability {
		return 0
	}
	surprise := float64(count) * math.Log(share/probability)
	if count < size {
		surprise += float64(size-count) * math.Log((1-share)/(1-probability))
	}
	return surprise
}

// updateBaseline follows the end of a sampled start.
func (s *Scheduler) updateBaseline(id region.ServiceID) {
	if sample := &s.samples[id]; sample.finishedCount > 0 && sample.finishedCount >= len(sample.unfinished) {
		s.lateness.setBaseline(id, s.predictDuration(id, 0).Seconds())
	}
}

// observeStartEnd follows each change of a timed start or of its machine.
func (s *Scheduler) observeStartEnd(now clock.Instant, id region.InstanceID, record ledger.Instance) {
	switch {
	case !s.state.ReadySet().IsConfirmed(s.plan.Instances[id].Machine):
		s.lateness.leaveCohort(now, id, endedInconclusively)
	case record.Phase == region.PhaseStarting:
	case record.Phase != region.PhaseIdle:
		s.lateness.leaveCohort(now, id, endedReady)
	case record.Failures > s.instances[id].failures:
		s.lateness.leaveCohort(now, id, endedFailed)
		s.shrinkWindows(s.plan.Instances[id].Service)
	default:
		s.lateness.leaveCohort(now, id, endedInconclusively)
	}
}

// inheritLateness follows inheritAttemptTimers, and times the running starts from their grants instead of the plan change.
func (s *Scheduler) inheritLateness(t *Timers) {
	s.lateness.estimateErrors = t.estimateErrors
	var starts []region.InstanceID
	for service := range s.lateness.busy.EachSet() {
		s.lateness.progress[service].cohorts = nil
		for _, id := range s.plan.Services[service].Instances {
			if s.instances[id].cohort != 0 {
				starts = append(starts, id)
			}
		}
	}
	slices.SortStableFunc(starts, func(a, b region.InstanceID) int { return cmp.Compare(s.getStartTime(a), s.getStartTime(b)) })
	for _, id := range starts {
		s.lateness.joinCohort(s.getStartTime(id), id, false)
	}
}
