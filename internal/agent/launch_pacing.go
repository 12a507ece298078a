package agent

import (
	"cmp"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// journal/back-pressure.md has the measurements behind these values.
const (
	// timerTolerance is the lateness that timers have on an idle machine.
	timerTolerance = 2 * time.Millisecond
	// intervalPerLateness converts further lateness into the interval between two launches.
	intervalPerLateness = 32
	// minLaunchInterval makes each launch measure the lateness for the next. The first launch after a second
	// without one gets firstLaunchInterval, so that its effect shows before a whole wave has begun.
	minLaunchInterval   = time.Millisecond
	firstLaunchInterval = 50 * time.Millisecond
	maxLaunchInterval   = 4 * time.Second
	// maxUrgentBurst is the number of launches up to which an urgent one need not wait.
	maxUrgentBurst = 4
	// maxBacklog is the expected wait of the queued grants above which the leader adds no bulk start.
	maxBacklog = time.Second
)

// launchPacer makes launches yield to heartbeats and lookups while the agent lacks CPU time.
//
// Invariant: launches average at most one for each interval, which grows with the lateness of the agent's timers. The interval
// is at most maxLaunchInterval, so pacing delays a grant by a bounded time and never withholds it.
type launchPacer struct {
	isEnabled bool
	lateness  time.Duration // a moving average
	wakeTime  clock.Instant // the deadline of the last output, or 0
	// burstCount launches have begun since burstTime.
	burstTime    clock.Instant
	burstCount   int
	isFirstBurst bool
	queuedCount  int // of the grants that wait only for the pacer
	// If a bulk grant has waited during one burst, the next owes it a launch, so that urgent ones cannot starve it.
	isBulkWaiting, owesBulkLaunch bool
}

// beginFlush samples the lateness if the deadline of the last output has passed.
func (p *launchPacer) beginFlush(now clock.Instant) {
	const maxSample = timerTolerance + 2*maxLaunchInterval/intervalPerLateness // bounds the effect of one pause
	if p.wakeTime != 0 && now >= p.wakeTime {
		p.lateness = (p.lateness + min(now.Sub(p.wakeTime), maxSample)) / 2
	}
	p.queuedCount = 0
}

// endFlush returns deadline, or the earlier time at which a queued grant is due.
func (p *launchPacer) endFlush(now, deadline clock.Instant) clock.Instant {
	if p.queuedCount > 0 {
		deadline = min(deadline, p.getBurstEnd())
	}
	p.wakeTime = max(deadline, now)
	return deadline
}

func (p *launchPacer) getInterval() time.Duration {
	minInterval := minLaunchInterval
	if p.isFirstBurst {
		minInterval = firstLaunchInterval
	}
	return min(max(intervalPerLateness*(p.lateness-timerTolerance), minInterval), maxLaunchInterval)
}

func (p *launchPacer) getBurstEnd() clock.Instant {
	return p.burstTime.Add(time.Duration(p.burstCount) * p.getInterval())
}

// admitLaunch reports whether a launch may begin now. If not, it counts the grant as queued.
func (p *launchPacer) admitLaunch(now clock.Instant, isUrgent bool) bool {
	switch {
	case !p.isEnabled:
	case now >= p.getBurstEnd():
		p.burstTime, p.burstCount, p.isFirstBurst = now, 1, now.Sub(p.burstTime) > time.Second
		p.owesBulkLaunch = p.isBulkWaiting
	case isUrgent && p.burstCount < maxUrgentBurst, !isUrgent && p.owesBulkLaunch:
		p.burstCount++
	default:
		p.queuedCount++
		p.isBulkWaiting = p.isBulkWaiting || !isUrgent
		return false
	}
	if !isUrgent {
		p.isBulkWaiting, p.owesBulkLaunch = false, false
	}
	return true
}

func (p *launchPacer) hasBacklog() bool {
	return time.Duration(p.queuedCount)*p.getInterval() > maxBacklog
}

// isUrgent reports whether dependents may be waiting for this very start.
func (c *Core) isUrgent(grant region.Grant) bool {
	return c.isOwn(grant) && !c.config.Plan.IsBulkService(c.config.Plan.GetServiceID(grant.Instance))
}

// sortGrants orders grants for their launch: the urgent ones first, then by priority.
func (c *Core) sortGrants(grants []region.Grant) {
	computeRank := func(grant region.Grant) int {
		if !c.isOwn(grant) || c.isUrgent(grant) {
			return -1
		}
		return c.getService(grant.Instance).EffectivePriority
	}
	slices.SortStableFunc(grants, func(a, b region.Grant) int { return cmp.Compare(computeRank(a), computeRank(b)) })
}
