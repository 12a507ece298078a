package scheduler

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
)

// journal/start-order.md has the measurements behind these values.
const (
	// Power is left idle only while the budget needs withholdingFactor times as long as the longest chain, and at most
	// maxDoubtfulRatio of the pending work waits for a service that may never be ready.
	maxDoubtfulRatio = 0.05
)

// updateWithholding decides whether a budget, and no dependency, is going to end the recovery.
func (f *forecast) updateWithholding(s *Scheduler) {
	f.longestPath = 0
	for id := range f.services {
		f.longestPath = max(f.longestPath, f.services[id].pathSeconds)
	}
	if f.mayWithhold = false; s.bottleneck.kind != domainResource || s.reservations.isBinding() {
		return
	}
	var chainSeconds, doubtfulWork float64
	f.hasGatedWork = false
	isDoubtful := make([]bool, len(f.services))
	for _, id := range f.plan.Order {
		tracked, predicted := &s.services[id], &f.services[id]
		if predicted.pendingCount > 0 {
			f.hasGatedWork = f.hasGatedWork || predicted.gateSeconds > 0 && !predicted.isSmall
			chainSeconds = max(chainSeconds, predicted.gateSeconds+predicted.startSeconds)
		}
		if isDoubtful[id] {
			doubtfulWork += predicted.pendingCount * predicted.single.work
		}
		if isShort := int(tracked.idleCount+tracked.activeCount) < s.state.GetMinReady(id); isDoubtful[id] || isShort || s.state.IsServiceFailed(id) {
			for _, dependent := range f.dependents[id] {
				isDoubtful[dependent] = true
			}
		}
	}
	f.mayWithhold = doubtfulWork <= maxDoubtfulRatio*f.total.work && f.computeEndSeconds() > withholdingFactor*chainSeconds
	f.mayWithhold = f.mayWithhold && withholding > 0 && s.timelyCount > 0
	f.withheldYield = 0
	for _, id := range f.pending {
		if predicted := &f.services[id]; predicted.single.steady*f.steadyPrice > withholding*predicted.costSeconds {
			f.withheldYield = max(f.withheldYield, predicted.single.getYield())
		}
	}
	for _, id := range slices.Backward(f.plan.Order) {
		predicted := &f.services[id]
		predicted.isNeeded = predicted.single.getYield() > f.withheldYield && predicted.pendingCount*predicted.single.work > f.capacity
		for _, dependent := range f.dependents[id] {
			predicted.isNeeded = predicted.isNeeded || f.services[dependent].isNeeded
		}
	}
}

// computeEndSeconds returns when the bottleneck has drained, given that no start precedes its gate.
func (f *forecast) computeEndSeconds() float64 {
	var later demand
	endSeconds := f.drainSeconds
	for _, id := range sortByScore(f.pending, func(id region.ServiceID) score { return score{value: f.services[id].gateSeconds} }) {
		predicted := &f.services[id]
		later.add(predicted.single, predicted.pendingCount)
		endSeconds = max(endSeconds, predicted.gateSeconds+later.work/f.capacity)
	}
	return endSeconds
}

// isWorthWithholding reports whether the instances beyond a service's quota should leave even idle power unused. Their steady
// draw would slow down the larger surges that still wait for dependencies by more than their own starts take later.
func (f *forecast) isWorthWithholding(id region.ServiceID, taskTier tier) bool {
	predicted := &f.services[id]
	return f.mayWithhold && (taskTier >= fillTier && predicted.single.getYield() <= f.withheldYield)
}
