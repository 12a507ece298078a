package scheduler

import (
	"math"
	"slices"
	"time"

	"lumen/internal/plan"
	"lumen/internal/region"
)

// forecast predicts the rest of a recovery, for the instances on confirmed machines. Times are scenario
// seconds from the present.
type forecast struct {
	tuning     tuning
	plan       *plan.Plan
	dependents [][]region.ServiceID // by service
	services   []serviceForecast
	pending    []region.ServiceID // the services with a pendingCount, by descending yield

	capacity     float64 // of the bottleneck, less the steady draw so far
	total        demand  // of the pending instances
	drainSeconds float64 // until the bottleneck has passed the quotas and the bulk
}

type serviceForecast struct {
	pathSeconds  float64 // of the longest chain of starts that begins with this service
	dueSeconds   float64 // when its quota should begin
	startSeconds float64 // of one instance
	readySeconds float64 // from its next start to min_ready
	wholeSeconds float64 // of all pending instances

	single       demand  // of one instance
	pendingCount float64 // the instances that wait for the bottleneck, which the next three divide with the bulk
	quotaCount   float64
	finalCount   float64
	surplusCount float64
	costSeconds  float64 // what one instance adds to the drain time
	isSmall      bool

	quotaYield, bulkYield float64
	bulkDueSeconds        float64
	chain                 demand
}

func (p *serviceForecast) countBulk() float64 {
	return p.pendingCount - p.quotaCount - p.finalCount - p.surplusCount
}

func newForecast(compiled *plan.Plan) forecast {
	f := forecast{
		tuning: loadTuning(), plan: compiled,
		services: make([]serviceForecast, len(compiled.Services)), dependents: make([][]region.ServiceID, len(compiled.Services)),
	}
	storage := make([]region.ServiceID, 0, len(compiled.Edges))
	for _, id := range compiled.Order {
		start := len(storage)
		for _, edge := range compiled.Services[id].Dependents {
			storage = append(storage, compiled.Edges[edge].From)
		}
		f.dependents[id] = storage[start:]
	}
	return f
}

// getYield returns the work per steady milliwatt. By Smith's rule, descending yield drains a
// shrinking headroom fastest.
func (d *demand) getYield() float64 { return d.work / (d.steady + 1) }

func (f *forecast) update(s *Scheduler) {
	f.capacity, f.total, f.pending = max(1, s.getBottleneckCapacity()), demand{}, f.pending[:0]
	bias := 1.0
	if f.tuning.bias > 0 {
		bias = s.computeEstimateBias()
	}
	for _, id := range f.plan.Order {
		f.updateDemand(s, id, bias)
	}
	f.pending = sortByScore(f.pending, func(id region.ServiceID) score { return score{value: f.services[id].single.getYield()} })
	for _, id := range slices.Backward(f.plan.Order) {
		f.updatePath(s, id)
	}
	f.selectLastStarts(s)
	if s.bottleneck.kind == domainResource && f.tuning.closure > 0 {
		f.poolYields(s)
	}
	f.planDueTimes(s)
}

func (f *forecast) updateDemand(s *Scheduler, id region.ServiceID, bias float64) {
	service, tracked, predicted := &f.plan.Services[id], &s.services[id], &f.services[id]
	expected := s.state.GetExpectedDuration(id)
	if !s.state.HasRecordedDuration(id) {
		expected = time.Duration(bias * float64(expected))
	}
	*predicted = serviceForecast{startSeconds: s.predictDuration(id, expected).Seconds(), pendingCount: float64(tracked.pooledIdleCount)}
	predicted.single = computeStartDemand(s.bottleneck.kind, service, predicted.startSeconds)
	predicted.quotaYield, predicted.bulkYield = predicted.single.getYield(), predicted.single.getYield()
	if f.total.add(predicted.single, predicted.pendingCount); predicted.pendingCount > 0 {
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
	predicted.isSmall = predicted.quotaCount*predicted.single.work <= f.tuning.small*f.capacity
	if f.tuning.spill > 0 && s.bottleneck.kind == domainResource && !predicted.isSmall {
		predicted.quotaCount = max(0, countMissing(tracked.quota)-float64(tracked.idleCount-tracked.pooledIdleCount))
	}
	predicted.readySeconds, predicted.wholeSeconds = getSeconds(countMissing(int32(service.MinReady))), getSeconds(float64(tracked.idleCount))
}

// listWaitingDependents returns no dependent of a service that has its quota ready.
func (f *forecast) listWaitingDependents(s *Scheduler, id region.ServiceID) []region.ServiceID {
	if s.state.ReadySet().CountReady(id) >= int(s.services[id].quota) {
		return nil
	}
	return f.dependents[id]
}

// updatePath needs the paths of the service's dependents.
func (f *forecast) updatePath(s *Scheduler, id region.ServiceID) {
	predicted := &f.services[id]
	predicted.chain.add(predicted.single, predicted.pendingCount)
	predicted.pathSeconds = predicted.wholeSeconds
	for _, dependent := range f.listWaitingDependents(s, id) {
		predicted.pathSeconds = max(predicted.pathSeconds, predicted.readySeconds+f.services[dependent].pathSeconds)
		if f.tuning.closure == 0 {
			chain := f.services[dependent].chain
			if chain.add(predicted.single, predicted.quotaCount); chain.getYield() > predicted.quotaYield {
				predicted.chain, predicted.quotaYield = chain, chain.getYield()
			}
		}
	}
}
