package scheduler

import "lumen.example/lumen.git/internal/base/clock"

// maxWithheldYieldRatio exempts a service whose dependents raise its yield by more than this factor.
const maxWithheldYieldRatio = 1.2

// markWithheld finds the services that should leave power idle. Their run_watts would delay the starts of a higher yield, whose
// gates are about to open, by more than their own starts take afterwards (journal/start-order.md). A gate counts only
// while something that it waits for is starting on time, so a dependency that hangs or is lost withholds nothing.
func (f *forecast) markWithheld(now clock.Instant, s *Scheduler) {
	progress, headroom := progressSearch{scheduler: s, now: now}, f.capacity
	var steadyPrice float64 // in seconds per milliwatt
	for _, id := range f.pending {
		predicted, tracked := &f.services[id], &s.services[id]
		after := f.shrinkHeadroom(headroom, predicted.single.scale(predicted.pendingCount))
		predicted.isWithheld = predicted.single.steady*steadyPrice > predicted.single.work/after &&
			predicted.chainYield <= maxWithheldYieldRatio*predicted.single.getYield() && tracked.pooledIdleCount == tracked.idleCount
		isAboutToOpen := !tracked.isGateOpen && progress.hasTimelyStart(id)
		if isAboutToOpen {
			steadyPrice += predicted.single.work * (predicted.quotaCount + predicted.countBulk()) / (headroom * after)
		}
		headroom = after
	}
}
