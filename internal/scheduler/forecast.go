package scheduler

import (
	"math"
	"slices"

	"lumen/internal/clock"
	"lumen/internal/region"
)

// surplusRatio is the fraction of all instances that starts last. Serving needs all but 1%, and the
// difference is left to stragglers.
const surplusRatio = 0.009

// forecast predicts the rest of a recovery. Times are scenario seconds from the present.
type forecast struct {
	services     []serviceForecast
	capacity     float64 // of the bottleneck, less the steady draw so far
	total        demand  // of the pending instances, on the bottleneck
	drainSeconds float64 // until the bottleneck has passed them
}

type serviceForecast struct {
	startSeconds float64 // of one instance
	wholeSeconds float64 // of all pending instances
	pathSeconds  float64 // of the longest chain of starts that begins with this service

	single       demand  // of one instance
	pendingCount float64 // on the bottleneck
	quota        demand  // of the instances that the quota lacks
	// chain is the demand, with the highest yield, of either the service or its quota and a chain of dependents.
	chain      demand
	chainYield float64
	isSurplus  bool // the instances beyond the quota start last
}

// getYield returns the work per steady milliwatt. By Smith's rule, descending yield drains a
// shrinking headroom fastest.
func (d *demand) getYield() float64 { return d.work / (d.steady + 1) }

func (f *forecast) update(now clock.Instant, s *Scheduler, pool *bottleneck) {
	f.capacity, f.total = pool.capacity, demand{}
	var pending []region.ServiceID
	for _, id := range s.plan.Order {
		service, tracked := &s.plan.Services[id], &s.services[id]
		pooledRatio := float64(pool.counts[id]) / float64(max(1, len(service.Instances)))
		predicted := &f.services[id]
		*predicted = serviceForecast{
			startSeconds: s.predictDuration(now, id).Seconds(),
			pendingCount: pooledRatio * float64(len(service.Instances)-int(tracked.activeCount)),
		}
		predicted.single = computeStartDemand(pool.kind, service, predicted.startSeconds)
		predicted.quota.add(predicted.single, pooledRatio*float64(max(0, tracked.quota-tracked.activeCount)))
		f.total.add(predicted.single, predicted.pendingCount)
		f.capacity -= predicted.single.steady * pooledRatio * float64(tracked.activeCount)
		if predicted.pendingCount > 0 {
			pending = append(pending, id)
		}
	}
	f.capacity = max(f.capacity, 1)
	for _, id := range slices.Backward(s.plan.Order) {
		f.updateChains(s, id)
	}
	f.updateDrainSeconds(pending)
	f.markSurplus(s, pool, pending)
}

// updateChains needs the forecasts of the service's dependents.
func (f *forecast) updateChains(s *Scheduler, id region.ServiceID) {
	service, predicted := &s.plan.Services[id], &f.services[id]
	predicted.chain.add(predicted.single, predicted.pendingCount)
	predicted.chainYield = predicted.single.getYield()
	var dependentSeconds float64
	for _, edge := range service.Dependents {
		dependent := &f.services[s.plan.Edges[edge].From]
		dependentSeconds = max(dependentSeconds, dependent.pathSeconds)
		chain := dependent.chain
		if chain.add(predicted.quota, 1); chain.getYield() > predicted.chainYield {
			predicted.chain, predicted.chainYield = chain, chain.getYield()
		}
	}

	activeCount := int(s.services[id].activeCount)
	getSecondsUntil := func(readyCount int) float64 {
		count, roundCount := float64(max(0, readyCount-activeCount)), 1.0
		if service.MaxStarts > 0 {
			roundCount = max(1, math.Ceil(count/float64(service.MaxStarts)))
		}
		pooledCount := predicted.pendingCount * count / float64(max(1, len(service.Instances)-activeCount))
		return roundCount*predicted.startSeconds + pooledCount*predicted.single.work/f.capacity
	}
	predicted.wholeSeconds = getSecondsUntil(len(service.Instances))
	predicted.pathSeconds = max(predicted.wholeSeconds, getSecondsUntil(service.MinReady)+dependentSeconds)
}

func (f *forecast) updateDrainSeconds(pending []region.ServiceID) {
	f.drainSeconds = 0
	headroom := f.capacity
	for _, id := range sortByScore(pending, func(id region.ServiceID) score { return score{value: f.services[id].single.getYield()} }) {
		var part demand
		part.add(f.services[id].single, f.services[id].pendingCount)
		f.drainSeconds += part.computeDrainSeconds(headroom)
		headroom = max(headroom-part.steady, f.capacity*minHeadroomRatio)
	}
}

// markSurplus selects the services whose instances cost the bottleneck most.
func (f *forecast) markSurplus(s *Scheduler, pool *bottleneck, pending []region.ServiceID) {
	remainingCount := int32(surplusRatio * float64(len(s.plan.Instances)))
	for _, id := range sortByScore(pending, func(id region.ServiceID) score { return score{value: f.getCost(id)} }) {
		if remainingCount <= 0 {
			return
		}
		tracked := &s.services[id]
		count := min(int32(len(s.plan.Services[id].Instances))-max(tracked.quota, tracked.activeCount), pool.counts[id])
		f.services[id].isSurplus = count > 0
		remainingCount -= count
	}
}

// getCost returns the work of one start, plus its steady draw at the mean yield.
func (f *forecast) getCost(id region.ServiceID) float64 {
	single := f.services[id].single
	return single.work + single.steady*f.total.getYield()
}
