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
	surplusRatio = 0.009
	// finalRatio is the fraction of the last headroom that the final starts fill. Above 1 they would need a second round.
	finalRatio = 0.9
	// tailFactor times the mean duration is when all but the stragglers of a service are ready.
	tailFactor = 2.5
	// The surplus has no start longer than maxSurplusRatio of the whole drain time. The slowest of its thousands of
	// instances takes several times the mean, and decides complete_seconds.
	maxSurplusRatio = 1.0 / 25
	// completeWeight is what a second of complete_seconds counts against one of serving_seconds.
	completeWeight = 0.25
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

// selectSurplus selects the costliest instances that serving does not need, less what they take longer in the last
// headroom. It returns their steady draw.
func (f *forecast) selectSurplus(s *Scheduler, headroom float64) (steady float64) {
	confirmedCount, _ := s.countConfirmedInstances()
	remainingCount := math.Floor(surplusRatio * float64(confirmedCount))
	for _, id := range f.sortBulk(func(id region.ServiceID) float64 {
		cost := f.services[id].costSeconds
		return cost - completeWeight*(f.services[id].single.work/headroom-cost)
	}) {
		predicted := &f.services[id]
		if predicted.startSeconds > maxSurplusRatio*f.totalSeconds {
			continue
		}
		predicted.surplusCount = min(remainingCount, math.Floor(predicted.countBulk()))
		remainingCount -= predicted.surplusCount
		steady += predicted.surplusCount * predicted.single.steady
	}
	return steady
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
