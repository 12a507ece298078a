package scheduler

import (
	"math"
	"slices"
	"time"

	"lumen/internal/clock"
	"lumen/internal/manifest"
	"lumen/internal/region"
)

// journal/start-order.md has the measurements behind these values.
const (
	rankingInterval = 15 * time.Second

	// A quota is min_ready with a margin for stragglers.
	quotaFactor     = 1.1
	quotaExtraCount = 2

	// A task has slack while the bottleneck's drain time exceeds slackFactor times its path.
	slackFactor = 1.5
	// A quota is small if it occupies the bottleneck for at most maxSmallSeconds.
	maxSmallSeconds = 0.5
	// A quota below minPostponedCount instances always keeps the rank of its priority.
	minPostponedCount = 32
	// minSteadyRatio is the fraction of the headroom that run_watts must take for yield to matter.
	minSteadyRatio = 0.1
	// pathWeight raises the yield of a postponed quota by the length of the chain that waits for it.
	pathWeight = 4
)

// tier is the most significant part of a score. Lower tiers are the priorities of quotas.
type tier uint8

const (
	longTier tier = priorityCount + iota // starts that would otherwise finish after all others
	fillTier
	surplusTier
)

// score orders by ascending tier, then by descending value.
type score struct {
	tier  tier
	value float64
}

// adaptiveRanker implements PolicyDefault. It ranks by a forecast, which it renews periodically.
type adaptiveRanker struct {
	scheduler  *Scheduler
	pool       bottleneck
	forecast   forecast
	priorities []tier // by service; inherited through soft edges too
	tasks      []task // in the order that breaks ties
	nextTime   clock.Instant
}

func newAdaptiveRanker(s *Scheduler) *adaptiveRanker {
	r := &adaptiveRanker{
		scheduler:  s,
		pool:       findBottleneck(s.state),
		forecast:   forecast{services: make([]serviceForecast, len(s.plan.Services))},
		priorities: make([]tier, len(s.plan.Services)),
	}
	for _, id := range slices.Backward(s.plan.Order) {
		service := &s.plan.Services[id]
		r.priorities[id] = tier(service.EffectivePriority)
		for _, edge := range service.Dependents {
			r.priorities[id] = min(r.priorities[id], r.priorities[s.plan.Edges[edge].From])
		}
		quota := len(service.Instances)
		if !s.softEdges.hasLocalDependent[id] && service.StartTogether == manifest.TogetherNone {
			quota = min(quota, int(quotaFactor*float64(service.MinReady))+quotaExtraCount)
		}
		s.services[id].quota = int32(quota)
	}
	for _, id := range sortByPriority(s.plan, sortByRemainingPath(s.plan)) {
		r.tasks = append(r.tasks, task{service: id, isQuota: true}, task{service: id})
	}
	return r
}

func (*adaptiveRanker) observeOpenGate(region.ServiceID) {}
func (*adaptiveRanker) getDeadline() clock.Instant       { return clock.Never }

func (r *adaptiveRanker) observeBudgets() { r.pool, r.nextTime = findBottleneck(r.scheduler.state), 0 }

func (r *adaptiveRanker) rankTasks(now clock.Instant) (tasks []task, hasChanged bool) {
	if now < r.nextTime {
		return nil, false
	}
	r.nextTime = now.Add(max(r.scheduler.speed.ToClock(rankingInterval), throttleDelay*time.Duration(len(r.tasks))))
	r.forecast.update(now, r.scheduler, &r.pool)
	for index := range r.tasks {
		r.tasks[index].allowsBackfill = r.isBulk(r.tasks[index].service)
	}
	return sortByScore(r.tasks, r.scoreTask), true
}

// isBulk reports whether a service's quota is neither small nor needed for priority 0.
func (r *adaptiveRanker) isBulk(id region.ServiceID) bool {
	return r.priorities[id] > 0 && r.forecast.services[id].quota.work > maxSmallSeconds*r.forecast.capacity
}

// isPostponed reports whether a quota competes in fillTier. That gains time only where the order of
// starts changes how many have passed the bottleneck at the end.
func (r *adaptiveRanker) isPostponed(id region.ServiceID) bool {
	isOrderSensitive := r.pool.kind == machineResource || r.forecast.total.steady > minSteadyRatio*r.forecast.capacity
	hasSlack := slackFactor*r.forecast.services[id].pathSeconds < r.forecast.drainSeconds
	return isOrderSensitive && r.scheduler.services[id].quota >= minPostponedCount && hasSlack && r.isBulk(id)
}

func (r *adaptiveRanker) scoreTask(ranked task) score {
	predicted := &r.forecast.services[ranked.service]
	switch {
	case ranked.isQuota && !r.isPostponed(ranked.service):
		return score{r.priorities[ranked.service], predicted.pathSeconds}
	case predicted.isSurplus && !ranked.isQuota:
		return score{surplusTier, -r.forecast.getCost(ranked.service)}
	case slackFactor*predicted.wholeSeconds > r.forecast.drainSeconds:
		return score{longTier, predicted.wholeSeconds}
	case r.pool.kind == machineResource:
		// Shortest first leaves the fewest instances on the most loaded machines.
		return score{fillTier, -predicted.startSeconds}
	case r.pool.kind == dependencyResource:
		return score{fillTier, predicted.wholeSeconds}
	case ranked.isQuota:
		waitingRatio := (predicted.pathSeconds - predicted.wholeSeconds) / r.forecast.drainSeconds
		return score{fillTier, predicted.chainYield * (1 + pathWeight*waitingRatio)}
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
