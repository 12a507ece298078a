package scheduler

import (
	"math"
	"slices"
	"sort"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
)

// journal/start-order.md has the measurements behind these values.
const (
	rankingInterval     = 15 * time.Second
	quietIntervalFactor = 8
	// graphDelay is the time per service between two rankings for changed edges, which keeps them at about 1% of a core.
	graphDelay = 200 * time.Microsecond

	// Starts are long once longFactor times their duration exceeds the bottleneck's drain time.
	longFactor = 1.5
	// Starts that take the bottleneck at most maxSmallSeconds in all are not worth postponing.
	maxSmallSeconds = 0.15
	// earlySampleCount instances of a postponed quota start early, to correct its expected duration.
	earlySampleCount = 16
	// A quota below minLargeQuota instances has too small a margin to do without its stragglers.
	minLargeQuota = 32
	// Small quotas of a higher priority than minPostponedPriority keep their rank.
	minPostponedPriority = 2
	// minSteadyRatio is the fraction of the headroom that run_watts must take for yield to matter.
	minSteadyRatio = 0.1
)

// tier is the most significant part of a score. Lower tiers are the priorities of quotas.
type tier uint8

const (
	longTier tier = priorityCount + iota // starts that would otherwise finish after all others
	fillTier
	finalTier // the last starts that serving needs
	surplusTier
)

// score orders by ascending tier, then by descending value.
type score struct {
	tier  tier
	value float64
}

type scoredTask struct {
	task
	score
}

// adaptiveRanker implements PolicyDefault. It ranks by a forecast, which it renews periodically.
type adaptiveRanker struct {
	scheduler *Scheduler
	forecast  forecast
	*serviceGraph
	services    []region.ServiceID // in the order that breaks ties
	tasks       []scoredTask
	hasWithheld bool // the last ranking has omitted tasks

	lastChoice           []task // of the rollouts; nil if that was the order of the rules
	searchCount          uint64
	lastUnconfirmedCount int // of instances, in the last rollouts
	phases               phases

	// The time of the last ranking, and Scheduler.idleCount then.
	lastTime      clock.Instant
	lastIdleCount int
}

func newAdaptiveRanker(s *Scheduler) *adaptiveRanker {
	r := &adaptiveRanker{
		scheduler: s,
		phases:    phases{deadline: clock.Never},
		forecast:  forecast{plan: s.plan, services: make([]serviceForecast, len(s.plan.Services))},
		services:  sortByPriority(s.plan, sortByRemainingPath(s.plan)),
	}
	for _, id := range s.plan.Order {
		s.services[id].quota = int32(computeQuota(s.plan, id))
	}
	r.updateGraph()
	return r
}

// updateGraph visits every edge if observations have changed them.
func (r *adaptiveRanker) updateGraph() {
	if s := r.scheduler; r.serviceGraph == nil || s.observed.isGraphOutdated {
		r.serviceGraph = s.buildGraph()
		r.forecast.serviceGraph = r.serviceGraph
		s.keptStarts = newKeptStarts(s, column.Map(r.priorities, func(priority int) bool { return priority == 0 }))
	}
}

func (*adaptiveRanker) observeOpenGate(region.ServiceID) {}

func (r *adaptiveRanker) getDeadline() clock.Instant {
	if r.hasWithheld || r.scheduler.observed.isGraphOutdated {
		return r.getRankingTime()
	}
	return r.phases.deadline
}

// getRankingTime renews the forecast sooner while machines return, and later while little starts.
func (r *adaptiveRanker) getRankingTime() clock.Instant {
	interval := r.scheduler.speed.ToClock(rankingInterval)
	if change := r.scheduler.idleCount - r.lastIdleCount; change > r.lastIdleCount || r.areRolloutsOutdated() {
		interval = 0
	} else if r.scheduler.observed.isGraphOutdated {
		interval = min(interval, graphDelay*time.Duration(len(r.services)))
	} else if max(change, -change) < len(r.services)/10 && !r.hasWithheld {
		interval *= quietIntervalFactor
	}
	return r.lastTime.Add(max(interval, 2*throttleDelay*time.Duration(len(r.services))))
}

func (r *adaptiveRanker) rankTasks(now clock.Instant) (tasks []task, hasChanged bool) {
	if r.tasks == nil || now >= r.getRankingTime() {
		r.phases.setOrder(r.improveOrder(now, r.rankByRules(now)))
	}
	return r.phases.listOpenTasks(now, r.scheduler)
}

func (r *adaptiveRanker) rankByRules(now clock.Instant) []task {
	r.lastTime, r.lastIdleCount = now, r.scheduler.idleCount
	r.updateGraph()
	r.forecast.update(r.scheduler)
	if r.mayDelayStarts() {
		r.forecast.markWithheld(now, r.scheduler)
	}
	r.scheduler.preparer.clearSurplus()
	if r.prefersPreparations() {
		r.forecast.planPreparations(r.scheduler)
	}
	r.tasks, r.hasWithheld = r.tasks[:0], false
	for _, id := range r.services {
		r.appendTasks(id)
	}
	sorted := sortByScore(r.tasks, func(scored scoredTask) score { return scored.score })
	r.scheduler.machineOrder.update(now, &r.forecast, sort.Search(len(sorted), func(rank int) bool { return sorted[rank].tier >= longTier }))
	return column.Map(sorted, func(scored scoredTask) task { return scored.task })
}

// isBulk reports whether a service's quota is neither small nor needed for priority 0.
func (r *adaptiveRanker) isBulk(id region.ServiceID) bool {
	return r.priorities[id] > 0 && !r.forecast.services[id].isSmall
}

func (r *adaptiveRanker) isHeadroomShrinking() bool {
	return r.forecast.total.steady > minSteadyRatio*r.forecast.capacity
}

// mayDelayStarts reports whether starts may wait beside idle power, or for preparations. It excludes a region with rollouts,
// which make that choice themselves, and a shortage, in which starts go by priority.
func (r *adaptiveRanker) mayDelayStarts() bool {
	return r.scheduler.isLargeRegion() && !r.scheduler.isServingImpossible && r.isHeadroomShrinking()
}

func (r *adaptiveRanker) prefersPreparations() bool {
	return r.scheduler.preparer != nil && r.mayDelayStarts()
}

// isPostponed reports whether a quota competes in fillTier. That gains time only where run_watts shrink the bottleneck.
func (r *adaptiveRanker) isPostponed(id region.ServiceID) bool {
	s := r.scheduler
	if !r.isHeadroomShrinking() || r.forecast.services[id].cautiousSeconds >= r.forecast.drainSeconds {
		return false
	}
	return r.isBulk(id) && s.services[id].quota >= minLargeQuota ||
		s.isLargeRegion() && r.priorities[id] >= minPostponedPriority && !r.isSoftlyAwaited[id] && !isIndivisible(s.plan, id)
}

// appendTasks divides the starts of a service into at most maxServiceTasks tasks.
func (r *adaptiveRanker) appendTasks(id region.ServiceID) {
	predicted, quota := &r.forecast.services[id], r.scheduler.services[id].quota
	appendTask := func(added task, scored score) {
		if predicted.isWithheld && scored.tier >= fillTier && (added.activeLimit == 0 || !r.isSoftlyAwaited[id]) {
			r.hasWithheld = true
			return
		}
		added.service, added.allowsBackfill = id, r.isBulk(id)
		added.followsPreparations = scored.tier >= fillTier && r.prefersPreparations()
		r.tasks = append(r.tasks, scoredTask{added, scored})
	}
	urgent := score{tier(r.priorities[id]), predicted.pathSeconds}
	if r.scheduler.isServingImpossible {
		// The headroom shrinks to nearly nothing, so the last starts take hours and must have the lowest priority.
		appendTask(task{activeLimit: quota}, urgent)
		appendTask(task{}, score{tier(r.scheduler.admitted.priorities[id]), -1 / (1 + predicted.single.getYield())})
		return
	}
	if r.isPostponed(id) {
		if count := min(earlySampleCount, maxSmallSeconds*r.forecast.capacity/predicted.single.work); count >= 1 && quota >= minLargeQuota {
			appendTask(task{activeLimit: int32(count)}, urgent)
		}
		appendTask(task{activeLimit: quota}, r.scoreBulk(predicted, true))
	} else {
		appendTask(task{activeLimit: quota}, urgent)
	}
	appendTask(task{keptCount: int32(predicted.finalCount + predicted.surplusCount)}, r.scoreBulk(predicted, false))
	if predicted.finalCount > 0 {
		appendTask(task{keptCount: int32(predicted.surplusCount)}, score{finalTier, predicted.startSeconds})
	}
	if predicted.surplusCount > 0 || predicted.finalCount > 0 {
		appendTask(task{}, r.scoreSurplus(predicted))
	}
}

// scoreSurplus prefers cheap starts, which make up for stragglers, until nothing else is left. Long ones then decide complete_seconds.
func (r *adaptiveRanker) scoreSurplus(predicted *serviceForecast) score {
	if r.forecast.drainSeconds < 1 {
		return score{surplusTier, predicted.startSeconds}
	}
	return score{surplusTier, -predicted.costSeconds}
}

func (r *adaptiveRanker) scoreBulk(predicted *serviceForecast, isQuota bool) score {
	switch {
	case longFactor*predicted.wholeSeconds > r.forecast.drainSeconds:
		return score{longTier, predicted.wholeSeconds}
	case r.scheduler.bottleneck.kind == machineResource:
		// Shortest first leaves the fewest instances on the most loaded machines.
		return score{fillTier, -predicted.startSeconds}
	case r.scheduler.bottleneck.kind == dependencyResource:
		return score{fillTier, predicted.wholeSeconds}
	case isQuota:
		waitingRatio := (predicted.pathSeconds - predicted.wholeSeconds) / r.forecast.drainSeconds
		return score{fillTier, predicted.chainYield * (1 + waitingRatio)}
	default:
		return score{fillTier, predicted.single.getYield()}
	}
}

// sortByScore returns a stably sorted copy of items. It packs each score and index into one integer,
// because a ranking of the full region must fit into one pass.
func sortByScore[T any](items []T, getScore func(T) score) []T {
	const indexBits, valueBits = 28, 32
	keys := make([]uint64, len(items))
	for index, item := range items {
		scored := getScore(item)
		value := math.Float32bits(float32(scored.value))
		if !math.Signbit(scored.value) {
			value ^= math.MaxInt32
		}
		keys[index] = (uint64(scored.tier)<<valueBits|uint64(value))<<indexBits | uint64(index)
	}
	slices.Sort(keys)
	sorted := make([]T, len(items))
	for rank, key := range keys {
		sorted[rank] = items[key&(1<<indexBits-1)]
	}
	return sorted
}
