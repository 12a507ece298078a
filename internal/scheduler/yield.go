package scheduler

import (
	"time"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

// yieldDelay lets the replacements of a lost machine be created, and the search for evidence begin, before its reservations yield.
const yieldDelay = 1500 * time.Millisecond

// yield tracks the lost machines whose reservations go to starts on live ones (journal/yielding-reservations.md).
type yield struct {
	machines *bitset.BitSet
	time     clock.Instant // at which the other lost machines join them
	// strandedSurges caches sumStrandedSurges, which each replacement would otherwise repeat. It is nil while outdated.
	strandedSurges []region.Milliwatts
	// resettableExits has the grants that used up max_attempts by an early exit that failureResets may yet excuse. Their instances do not yield.
	resettableExits map[region.InstanceID]region.Generation
	// hasOccurred says that the sequence has differed from that of a full region in this recovery, so what runs must be kept in it.
	hasOccurred      bool
	isNew, isPlacing bool // the sequence has yet to follow the last yield; it has just done so
	hasStarts        bool // the sequence has had unfinished instances since it was last complete
}

func newYield(state *ledger.State) yield {
	y := yield{machines: &bitset.BitSet{}, time: clock.Never, resettableExits: map[region.InstanceID]region.Generation{}}
	for id := range region.MachineID(len(state.Plan().Machines)) {
		y.machines.SetTo(uint(id), state.GetMachine(id).IsFenced)
	}
	y.hasOccurred, y.strandedSurges = y.machines.Any(), sumStrandedSurges(state, y.machines)
	return y
}

// observeYield follows a change of a machine's loss, fence or charge.
func (s *reservationState) observeYield(now clock.Instant, id region.MachineID) {
	y, machine := &s.yield, s.state.GetMachine(id)
	switch {
	case machine.IsFenced && !machine.MayBeLate:
		y.machines.Set(uint(id))
		y.hasOccurred, y.strandedSurges, s.rebuildTime = true, nil, now
	case y.machines.Test(uint(id)):
		y.machines.SetTo(uint(id), s.silence.isLost(id))
		y.strandedSurges = nil
		s.requestRebuild(now)
	case s.silence.isLost(id):
		y.time = min(y.time, now.Add(yieldDelay))
	}
}

// PostponeYield says that fences are about to free power. Shared out before them, what is left would go to
// lower priorities, past services that need more of it.
func (s *reservationState) PostponeYield(now clock.Instant) {
	if s.yield.time != clock.Never {
		s.yield.time = now.Add(yieldDelay)
	}
}

func (s *reservationState) expireYield(now clock.Instant) {
	if y := &s.yield; now >= y.time {
		y.machines, y.strandedSurges, y.time, y.hasOccurred = s.silence.lost.Clone(), nil, clock.Never, true
		y.isNew = true
		s.requestRebuild(now)
	}
}

// placeAfterYield has the missing replacements tried at once under the first sequence after a yield.
func (s *Scheduler) placeAfterYield(now clock.Instant) {
	y, r := &s.yield, &s.replacer
	y.isNew, y.isPlacing = false, (y.isNew || y.isPlacing) && s.reservations.isBinding()
	if !y.isPlacing {
		return
	}
	r.nextRoundTime = now
	for service, need := range r.needs {
		need.retryTime = now
		r.needs[service] = need
	}
}

// endYieldPlacement returns true if the wave must wait for the replacements of this batch. Until they exist, their
// dependents count as late, and the sequence gives the power of those to lower priorities.
func (s *Scheduler) endYieldPlacement(now clock.Instant) bool {
	postponesWave := s.yield.isPlacing && len(s.replacer.commands.Creations) > 0
	s.yield.isPlacing = false
	if postponesWave {
		s.nextRebuildTime = now
	}
	return postponesWave
}

// observeCompletion has a short sequence rebuilt once it is complete. It judged a group by its peak, so more may fit now.
func (s *reservationState) observeCompletion(now clock.Instant) {
	if y, r := &s.yield, s.reservations; r.isBinding() && r.outlook != nil && r.isShort {
		if y.hasStarts && r.unfinishedCount == 0 {
			s.requestRebuild(now)
		}
		y.hasStarts = r.unfinishedCount > 0
	}
}

// hasUndecidedMachine reports whether some silent machine may yet return, or yield.
func (s *reservationState) hasUndecidedMachine() bool {
	return s.yield.time != clock.Never || s.silence.getSilentCount() > 0
}

// outlook is what a sequence rests on if it cannot assume that nothing runs and that every instance will start. It is immutable.
type outlook struct {
	isLost    *bitset.BitSet // by machine
	isRunning *bitset.BitSet // by instance: it has its power on a confirmed machine, and no preemption can take that
	prospects []prospect     // by instance
	// keepsRunWatts has the idle instances that had their power when they were stopped, until their next grant (CT4).
	keepsRunWatts bitset.BitSet
	reserveNeeds  map[needKey]bool // the direct and indirect hard dependencies of those
	// hasUnexpected says that some element of prospects is not startExpected, or that keepsRunWatts is not empty.
	hasUnexpected bool
	// isLate has, by service, whether it or a hard dependency cannot reach min_ready without a lost machine.
	isLate []bool
	// isExcused has the instances that no budget would start now: those on lost machines or behind a late service, and those with startImpossible.
	isExcused     *bitset.BitSet
	excusedCounts []int // by service

	// These are by domain. The surge is that of lost machines, and part of held.
	held, strandedSurge []region.Milliwatts
}

// newOutlook visits every instance.
func newOutlook(state *ledger.State, yielded yield, tightCapacities map[region.DomainID]region.Milliwatts) *outlook {
	compiled, judge, isLost, blockages := state.Plan(), newProspects(state), yielded.machines, state.NewBlockageCache()
	judge.isContended, judge.resettableExits = buildContentionFilter(state, tightCapacities), yielded.resettableExits
	o := &outlook{
		prospects: make([]prospect, len(compiled.Instances)), reserveNeeds: map[needKey]bool{},
		isLost: isLost.Clone(), isRunning: bitset.New(uint(len(compiled.Instances))), isExcused: bitset.New(uint(len(compiled.Instances))),
		isLate: make([]bool, len(compiled.Services)), excusedCounts: make([]int, len(compiled.Services)),
		held: make([]region.Milliwatts, len(compiled.Domains)), strandedSurge: sumStrandedSurges(state, isLost),
	}
	for _, id := range compiled.Order {
		service, isBlocked, lateCount := &compiled.Services[id], false, 0
		for _, edgeID := range service.Dependencies {
			edge := compiled.Edges[edgeID]
			isBlocked = isBlocked || !edge.Soft && !edge.MachineScope && o.isLate[edge.To]
		}
		for _, instance := range service.Instances {
			machine, watts := compiled.Instances[instance].Machine, region.Milliwatts(0)
			judged := judge.judgeInstance(instance)
			if judged == startDoubtful {
				judged = startExpected
			}
			if record := state.GetInstance(instance); state.HadPowerAtStop(instance) && record.Phase == region.PhaseIdle &&
				!isLost.Test(uint(machine)) && (record.IsHeld() || judged < startUnlikely) {
				o.keepsRunWatts.Set(uint(instance))
				o.addReserveNeeds(compiled, instance)
				o.hasUnexpected = true
			}
			o.prospects[instance], o.hasUnexpected = judged, o.hasUnexpected || judged != startExpected
			switch {
			case judged == startExpected && state.GetInstance(instance).Phase != region.PhaseIdle && state.ReadySet().IsConfirmed(machine) &&
				!isPreemptible(compiled, blockages, instance):
				o.isRunning.Set(uint(instance))
				watts = service.GetSteadyWatts()
			case isLost.Test(uint(machine)) || isBlocked:
				lateCount++
				fallthrough
			case judged == startImpossible:
				o.isExcused.Set(uint(instance))
				o.excusedCounts[id]++
			}
			if isLost.Test(uint(machine)) {
				watts = state.GetInstanceDraw(instance) + state.GetPreparationDraw(instance)
			}
			for _, domain := range compiled.GetDomainPath(machine) {
				o.held[domain] += watts
			}
		}
		replacementCount := state.CountWorkingReplacements(id)
		if isBlocked {
			replacementCount -= countWaitingReplacements(state, id)
		}
		o.isLate[id] = lateCount > 0 && len(service.Instances)-lateCount+replacementCount < state.GetMinReady(id)
	}
	return o
}

// sumStrandedSurges returns, by domain, what the starts on lost machines are charged above their steady draw.
func sumStrandedSurges(state *ledger.State, isLost *bitset.BitSet) []region.Milliwatts {
	compiled := state.Plan()
	surges := make([]region.Milliwatts, len(compiled.Domains))
	for machine := range isLost.EachSet() {
		var watts region.Milliwatts
		for _, id := range compiled.Machines[machine].Instances {
			watts += max(0, state.GetInstanceDraw(id)-compiled.GetService(id).GetSteadyWatts()) + state.GetPreparationDraw(id)
		}
		for _, domain := range compiled.GetDomainPath(region.MachineID(machine)) {
			surges[domain] += watts
		}
	}
	return surges
}

// These accept a nil outlook, in which nothing runs and every instance is expected to start.
func (o *outlook) getProspect(id region.InstanceID) prospect {
	if o == nil {
		return startExpected
	}
	return o.prospects[id]
}
func (o *outlook) hasYielded(machine region.MachineID) bool {
	return o != nil && o.isLost.Test(uint(machine))
}
func (o *outlook) hasStopReserve(id region.InstanceID) bool {
	return o != nil && o.keepsRunWatts.Test(uint(id))
}
func (o *outlook) hasPower(id region.InstanceID) bool     { return o != nil && o.isRunning.Test(uint(id)) }
func (o *outlook) isServiceLate(id region.ServiceID) bool { return o != nil && o.isLate[id] }
