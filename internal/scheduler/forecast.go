package scheduler

import (
	"math"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// In a cautious path a start takes these multiples of its predicted duration, before and after minTimedCount starts of its
// service have been timed. A small quota at the end of the path adds stragglerFactor (journal/start-order.md).
const (
	untimedFactor, timedFactor, stragglerFactor = 2.0, 1.3, 2.0
	minTimedCount                               = 8
)

// forecast predicts the rest of a recovery, for the instances on confirmed machines. Times are scenario
// seconds from the present.
type forecast struct {
	plan *plan.Plan
	*serviceGraph
	services []serviceForecast
	pending  []region.ServiceID // the services with a pendingCount, by descending yield
	activity activity

	capacity     float64 // of the bottleneck, less the steady draw so far
	total        demand  // of the pending instances
	totalSeconds float64 // the drain time of the whole recovery
	drainSeconds float64 // until the bottleneck has passed the quotas and the bulk
}

type serviceForecast struct {
	pathSeconds     float64 // of the longest chain of starts that begins with this service
	cautiousSeconds float64 // of that chain, if its starts take longer than predicted
	gateSeconds     float64 // until its dependencies are ready
	startSeconds    float64 // of one instance
	readySeconds    float64 // from its next start to min_ready
	wholeSeconds    float64 // of all pending instances

	single       demand  // of one instance
	pendingCount float64 // the instances that wait for the bottleneck, of which all but the next three are the bulk
	quotaCount   float64
	finalCount   float64
	surplusCount float64
	costSeconds  float64 // what one instance adds to the drain time
	isSmall      bool    // the quota takes the bottleneck at most maxSmallSeconds
	isWithheld   bool    // see markWithheld

	// chain is the demand, with the highest yield, of either the service or its quota and a chain of dependents.
	chain      demand
	chainYield float64
}

func (p *serviceForecast) countBulk() float64 {
	return p.pendingCount - p.quotaCount - p.finalCount - p.surplusCount
}

// getYield returns the work per steady milliwatt. By Smith's rule, descending yield drains a
// shrinking headroom fastest.
func (d *demand) getYield() float64 { return d.work / (d.steady + 1) }

func (f *forecast) update(s *Scheduler) {
	f.capacity, f.total, f.pending = max(1, s.getBottleneckCapacity()), demand{}, f.pending[:0]
	bias, areRecordsTrusted := s.computeEstimateBias(), s.AreRecordsTrusted()
	for _, id := range f.order {
		f.updateDemand(s, id, bias, areRecordsTrusted)
	}
	f.updateGateTimes(s)
	f.pending = sortByScore(f.pending, func(id region.ServiceID) score { return score{value: f.services[id].single.getYield()} })
	for _, id := range slices.Backward(f.order) {
		f.updateChains(s, id)
	}
	f.totalSeconds = bias * s.bottleneck.drainSeconds
	f.selectLastStarts(s)
	f.updateDrainSeconds()
}

func (f *forecast) updateDemand(s *Scheduler, id region.ServiceID, bias float64, areRecordsTrusted bool) {
	service, tracked, predicted := &f.plan.Services[id], &s.services[id], &f.services[id]
	expected := time.Duration(bias * float64(service.StartEstimate))
	if areRecordsTrusted && s.state.HasRecordedDuration(id) {
		expected = s.state.GetExpectedDuration(id)
	}
	*predicted = serviceForecast{startSeconds: s.predictDuration(id, expected).Seconds(), pendingCount: float64(tracked.pooledIdleCount)}
	predicted.single = computeStartDemand(s.bottleneck.kind, service, predicted.startSeconds)
	f.total.add(predicted.single, predicted.pendingCount)
	if predicted.pendingCount > 0 {
		f.pending = append(f.pending, id)
	}

	pooledRatio := predicted.pendingCount / float64(max(1, tracked.idleCount))
	countMissing := func(activeCount int32) float64 {
		return float64(min(tracked.idleCount, max(0, activeCount-tracked.activeCount)))
	}
	getSeconds := func(count float64) float64 {
		roundCount := 1.0
		if service.MaxStarts > 0 {
			roundCount = max(1, math.Ceil(count/float64(service.MaxStarts)))
		}
		return roundCount*predicted.startSeconds + pooledRatio*count*predicted.single.work/f.capacity
	}
	predicted.quotaCount = pooledRatio * countMissing(tracked.quota)
	predicted.isSmall = predicted.quotaCount*predicted.single.work <= maxSmallSeconds*f.capacity
	predicted.readySeconds, predicted.wholeSeconds = getSeconds(countMissing(int32(s.state.GetMinReady(id)))), getSeconds(float64(tracked.idleCount))
}

func (f *forecast) updateGateTimes(s *Scheduler) {
	for _, id := range f.order {
		if predicted := &f.services[id]; !s.state.ReadySet().IsServiceReady(id) {
			for _, dependent := range f.dependents[id] {
				f.services[dependent].gateSeconds = max(f.services[dependent].gateSeconds, predicted.gateSeconds+predicted.readySeconds)
			}
		}
	}
}

// updateChains needs the forecasts of the service's dependents.
func (f *forecast) updateChains(s *Scheduler, id region.ServiceID) {
	predicted := &f.services[id]
	predicted.chain, predicted.chainYield = predicted.single.scale(predicted.pendingCount), predicted.single.getYield()
	predicted.pathSeconds = predicted.wholeSeconds
	if s.state.ReadySet().CountReady(id) >= int(s.services[id].quota) {
		return // no dependent waits for it
	}
	marginSeconds := (untimedFactor - 1) * predicted.startSeconds
	if s.samples[id].finishedCount >= minTimedCount {
		marginSeconds = (timedFactor - 1) * predicted.startSeconds
	}
	predicted.cautiousSeconds = predicted.wholeSeconds + marginSeconds
	if s.services[id].quota < minLargeQuota {
		predicted.cautiousSeconds += stragglerFactor * predicted.startSeconds
	}
	for _, dependent := range f.dependents[id] {
		predicted.cautiousSeconds = max(predicted.cautiousSeconds, predicted.readySeconds+marginSeconds+f.services[dependent].cautiousSeconds)
		predicted.pathSeconds = max(predicted.pathSeconds, predicted.readySeconds+f.services[dependent].pathSeconds)
		chain := f.services[dependent].chain
		chain.add(predicted.single, predicted.quotaCount)
		if chain.getYield() > predicted.chainYield {
			predicted.chain, predicted.chainYield = chain, chain.getYield()
		}
	}
}

// updateDrainSeconds passes the quotas and the bulks through the bottleneck by descending yield.
func (f *forecast) updateDrainSeconds() {
	type part struct {
		demand
		yield float64
	}
	parts := make([]part, 0, 2*len(f.pending))
	for _, id := range f.pending {
		predicted := &f.services[id]
		quotaYield, bulkCount := predicted.chainYield, predicted.countBulk()
		if predicted.isSmall {
			quotaYield = predicted.single.getYield()
		}
		if predicted.quotaCount > 0 {
			parts = append(parts, part{predicted.single.scale(predicted.quotaCount), quotaYield})
		}
		if bulkCount > 0 {
			parts = append(parts, part{predicted.single.scale(bulkCount), predicted.single.getYield()})
		}
	}
	f.drainSeconds = 0
	headroom := f.capacity
	for _, next := range sortByScore(parts, func(scored part) score { return score{value: scored.yield} }) {
		f.drainSeconds += next.computeDrainSeconds(headroom)
		headroom = f.shrinkHeadroom(headroom, next.demand)
	}
}

// shrinkHeadroom returns what is left of headroom after the steady draw of part.
func (f *forecast) shrinkHeadroom(headroom float64, part demand) float64 {
	return max(headroom-part.steady, f.capacity*minHeadroomRatio)
}
