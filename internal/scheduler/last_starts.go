package scheduler

import (
	"math"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
)

// journal/start-order.md has the measurements behind these values.
const (
	// surplusRatio is the fraction of all instances that starts last. Serving needs all but 1%, and the
	// difference is left to stragglers.
	surplusRatio = 0.0085
	// finalRatio is the fraction of the last headroom that the final starts fill. Above 1 they would need a second round.
	finalRatio = 0.9
	// tailFactor times the mean duration is when all but the stragglers of a service are ready.
	tailFactor = 2.5
	// maxTailRatio is the fraction of the whole drain time that the surplus should take in the last headroom.
	maxTailRatio = 0.3
)

var (
	// The surplus has no start longer than this fraction of the whole drain time. The slowest of its thousands of instances
	// takes several times the mean, and decides complete_seconds. Under a budget, the order has gained time for that.
	maxSurplusRatios = map[resourceKind]float64{domainResource: 1.0 / 15, dependencyResource: 1.0 / 25}
	// completeWeights are what a second of complete_seconds may count against one of serving_seconds.
	completeWeights = []float64{0.08, 0.15, 0.25, 0.5}
)

// selectLastStarts takes the surplus and the final starts out of the bulk. Machines need neither, since each leaves its longest starts to the end.
func (f *forecast) selectLastStarts(s *Scheduler) {
	if s.bottleneck.kind == machineResource {
		return
	}
	headroom := f.updateCosts()
	headroom += f.selectSurplus(s, headroom)
	if s.bottleneck.kind == domainResource {
		f.selectFinalStarts(headroom)
	}
}

// updateCosts prices each start in the order of yield: its own time at the bottleneck, and what its
// steady draw adds to all later starts. It returns the headroom at the end.
func (f *forecast) updateCosts() float64 {
	headrooms := append(make([]float64, 0, len(f.pending)+1), f.capacity)
	for index, id := range f.pending {
		headrooms = append(headrooms, f.shrinkHeadroom(headrooms[index], f.services[id].single.scale(f.services[id].pendingCount)))
	}
	var steadyPrice float64 // in seconds per milliwatt
	for index, id := range slices.Backward(f.pending) {
		predicted, before, after := &f.services[id], headrooms[index], headrooms[index+1]
		predicted.costSeconds = predicted.single.work/after + predicted.single.steady*steadyPrice
		steadyPrice += predicted.single.work * predicted.pendingCount / (before * after)
	}
	return headrooms[len(f.pending)]
}

// sortBulk returns the services with a bulk, by descending value.
func (f *forecast) sortBulk(getValue func(region.ServiceID) float64) []region.ServiceID {
	services := slices.DeleteFunc(slices.Clone(f.pending), func(id region.ServiceID) bool { return f.services[id].countBulk() < 1 })
	return sortByScore(services, func(id region.ServiceID) score { return score{value: getValue(id)} })
}

// selectSurplus selects the costliest instances that serving does not need, and returns their steady draw. It cares for
// complete_seconds only as much as is needed to finish them within maxTailRatio.
func (f *forecast) selectSurplus(s *Scheduler, headroom float64) (steady float64) {
	confirmedCount, _ := s.countConfirmedInstances()
	maxSeconds := maxSurplusRatios[s.bottleneck.kind] * f.totalSeconds
	var surplus demand
	for _, weight := range completeWeights {
		surplus = f.assignSurplus(math.Floor(surplusRatio*float64(confirmedCount)), maxSeconds, func(id region.ServiceID) float64 {
			cost := f.services[id].costSeconds
			return cost - weight*(f.services[id].single.work/headroom-cost)
		})
		if surplus.computeDrainSeconds(headroom+surplus.steady) <= maxTailRatio*f.totalSeconds {
			break
		}
	}
	return surplus.steady
}

// assignSurplus replaces the surplus by up to count starts of at most maxSeconds, by descending value.
func (f *forecast) assignSurplus(count, maxSeconds float64, getValue func(region.ServiceID) float64) (surplus demand) {
	for _, id := range f.pending {
		f.services[id].surplusCount = 0
	}
	for _, id := range f.sortBulk(getValue) {
		if predicted := &f.services[id]; predicted.startSeconds <= maxSeconds {
			predicted.surplusCount = min(count, math.Floor(predicted.countBulk()))
			count -= predicted.surplusCount
			surplus.add(predicted.single, predicted.surplusCount)
		}
	}
	return surplus
}

// selectFinalStarts fills headroom once, with the starts that gain most from being last. Serving waits
// for their durations, but neither for their warmups nor for their surges to return.
func (f *forecast) selectFinalStarts(headroom float64) {
	getWatts := func(id region.ServiceID) float64 { return float64(max(1, f.plan.Services[id].StartWatts)) }
	remainingWatts := finalRatio * headroom
	for _, id := range f.sortBulk(func(id region.ServiceID) float64 {
		return f.services[id].costSeconds*headroom/getWatts(id) - tailFactor*f.services[id].startSeconds
	}) {
		predicted := &f.services[id]
		predicted.finalCount = math.Floor(min(remainingWatts/getWatts(id), predicted.countBulk()))
		if limit := f.plan.Services[id].MaxStarts; limit > 0 {
			predicted.finalCount = min(predicted.finalCount, float64(limit))
		}
		remainingWatts -= predicted.finalCount * getWatts(id)
	}
}
