package scheduler

import "lumen.example/lumen.git/internal/base/clock"

// maxWithheldYieldRatio exempts a service whose dependents raise its yield by more than this factor.
const maxWithheldYieldRatio = 1.2

// activity tells when the number of active instances last changed, as seen at the rankings.
type activity struct {
	activeCount int
	changeTime  clock.Instant
}

func (a *activity) update(now clock.Instant, services []trackedService) {
	activeCount := 0
	for id := range services {
		activeCount += int(services[id].activeCount)
	}
	if activeCount != a.activeCount {
		*a = activity{activeCount, now}
	}
}

// markWithheld finds the services that should leave power idle. Their run_watts would delay the starts of a higher yield, whose
// gates are about to open, by more than their own starts take afterwards (journal/start-order.md). A gate counts only
// while something that it waits for is starting on time, and nothing is withheld after phaseTimeout without a new start.
func (f *forecast) markWithheld(now clock.Instant, s *Scheduler) {
	f.activity.update(now, s.services)
	if now.Sub(f.activity.changeTime) >= s.speed.ToClock(phaseTimeout) {
		return
	}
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
