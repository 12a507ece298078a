package scheduler

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

// rebuildIntervalPerInstance spaces the rebuilds for machines and replacements. A rebuild visits every
// instance, and a dark domain returns one machine at a time.
const rebuildIntervalPerInstance = 10 * time.Microsecond

// reservationState keeps the reservations current with the budgets and the lost machines.
type reservationState struct {
	*trackedState
	reservations *reservations
	silence      Silence
	yield        yield

	budgets         []region.Milliwatts // those that the reservations and the bottleneck rest on
	rebuildTime     clock.Instant       // of the reservations
	nextRebuildTime clock.Instant       // the earliest that requestRebuild allows
	resumeTime      clock.Instant       // no pass precedes it, because the sequence omits instances whose hold has ended
	hasNewBudgets   bool                // or a new min_ready, since the last rebuild
	yieldedCount    uint                // of the machines, at the last rebuild
}

// requestRebuild has the reservations rebuilt at once, unless that has just been done.
func (s *reservationState) requestRebuild(now clock.Instant) {
	s.rebuildTime = min(s.rebuildTime, max(now, s.nextRebuildTime))
}

// observeOutlook has the sequence rebuilt if a change of an instance contradicts what it rests on.
func (s *reservationState) observeOutlook(now clock.Instant, id region.InstanceID, wasHeld bool) {
	r, tracked, judged := s.reservations, &s.instances[id], judgeRecord(s.state, id)
	isJudgedAnew := judged != tracked.prospect
	tracked.prospect = judged
	switch isIdle := tracked.phase == region.PhaseIdle; {
	case !r.isBinding():
	case isJudgedAnew:
		s.yield.isNew = true // a replacement may yet serve its dependents
		s.requestRebuild(now)
		if wasHeld && judged < startDeferred {
			s.resumeTime = s.rebuildTime
		}
	case isIdle && r.outlook.hasPower(id) && (r.isShort || r.cold.isShort || r.outlook.hasUnexpected),
		isIdle && judged == startDoubtful, // a higher priority may have begun or ceased to wait since its last attempt
		isIdle && !s.IsLeftOut(id) && s.mayExceedStartLimits(s.plan.Instances[id].Service),
		!isIdle && tracked.isConfirmed && judged == startExpected && s.IsLeftOut(id):
		s.requestRebuild(now)
	}
}

// observeBlockedStarts has a short sequence rebuilt if it counts one of blocked as running. observeOutlook misses the loss of
// a dependency whose machine was silent at the last rebuild.
func (s *reservationState) observeBlockedStarts(now clock.Instant, blockages *ledger.BlockageCache, blocked []region.InstanceID) {
	r := s.reservations
	isMiscounted := func(id region.InstanceID) bool { return r.outlook.hasPower(id) && isPreemptible(s.plan, blockages, id) }
	if r.isBinding() && r.isShort && slices.ContainsFunc(blocked, isMiscounted) {
		s.requestRebuild(now)
	}
}

// listBudgets returns, by domain, what the budget leaves for instances.
func listBudgets(state *ledger.State) []region.Milliwatts {
	budgets := make([]region.Milliwatts, len(state.Plan().Domains))
	for id := range budgets {
		budgets[id] = getCapacity(state, region.DomainID(id))
	}
	return budgets
}

// observeCapacity renews what depends on the budgets and on min_ready.
func (s *reservationState) observeCapacity(now clock.Instant, changes *ledger.Changes) {
	if len(changes.MinReadies) > 0 {
		s.rebuildTime, s.hasNewBudgets = now, true
	}
	if !changes.BudgetChanged {
		return
	}
	if budgets := listBudgets(s.state); !slices.Equal(budgets, s.budgets) {
		s.budgets, s.rebuildTime = budgets, now
		s.hasNewBudgets = true
		s.updateBottleneck()
	}
}

// chooseKeptSteps returns the steps of the present sequence if a rebuild need not compare other orders. That holds in the middle of a
// large shortage, while late machines return a few at a time. Each comparison pauses grants five times as long (journal/scheduler-passes.md).
func (s *reservationState) chooseKeptSteps() []step {
	const minUnfinishedCount, machinesPerChange = 10_000, 100
	r, change := s.reservations, int(s.yield.machines.Count())-int(s.yieldedCount)
	if s.hasNewBudgets || !r.isServingImpossible() || r.outlook == nil || r.unfinishedCount < minUnfinishedCount ||
		machinesPerChange*max(change, -change) > len(s.plan.Machines) {
		return nil
	}
	return r.steps
}

func (s *Scheduler) rebuildDueReservations(now clock.Instant) {
	if now < s.rebuildTime {
		return
	}
	if s.yield.strandedSurges == nil {
		s.yield.strandedSurges = sumStrandedSurges(s.state, s.yield.machines)
	}
	previous, known := s.reservations, knownOrders{keptSteps: s.chooseKeptSteps()}
	if previous.isBinding() && !s.hasNewBudgets {
		known.cold = previous.cold
	}
	s.reservations, s.rebuildTime, s.needsPass = previous.rebuild(s.yield, known), clock.Never, true
	s.yieldedCount, s.hasNewBudgets, s.resumeTime = s.yield.machines.Count(), false, 0
	s.placeAfterYield(now)
	if !previous.isBinding() && !s.reservations.isBinding() {
		return
	}
	s.nextRebuildTime = now.Add(rebuildIntervalPerInstance * time.Duration(len(s.instances)))
	for service := range s.plan.Services {
		s.replacer.observeGate(region.ServiceID(service))
		for _, id := range s.plan.Services[service].Instances {
			s.reservations.move(id, stageUnconfirmed, s.instances[id].getStage())
			s.reservations.refreshSilence(id)
			s.refreshCandidate(id)
		}
	}
}
