package scheduler

import (
	"time"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

// yieldDelay lets the replacements of a lost machine be created, and the search for evidence begin, before its instances yield.
const yieldDelay = 1500 * time.Millisecond

// yield tracks the lost machines whose instances yield their power to those of live ones (journal/yielding-reservations.md).
type yield struct {
	machines *bitset.BitSet
	time     clock.Instant // at which the other lost machines join them
	// resettableExits has the grants that used up max_attempts by an early exit that failureResets may yet excuse. Their instances do not yield.
	resettableExits  map[region.InstanceID]region.Generation
	isNew, isPlacing bool // the admitted set has yet to follow the last yield; it has just done so
}

func newYield(state *ledger.State) yield {
	y := yield{machines: &bitset.BitSet{}, time: clock.Never, resettableExits: map[region.InstanceID]region.Generation{}}
	for id := range region.MachineID(len(state.Plan().Machines)) {
		y.machines.SetTo(uint(id), state.GetMachine(id).IsFenced)
	}
	return y
}

// observeYield follows a change of a machine's loss, fence or charge.
func (s *Scheduler) observeYield(now clock.Instant, id region.MachineID) {
	y, machine := &s.yield, s.state.GetMachine(id)
	switch {
	case machine.IsFenced && !machine.MayBeLate:
		y.machines.Set(uint(id))
		s.observeMachineAdmission(now, id)
	case y.machines.Test(uint(id)):
		y.machines.SetTo(uint(id), s.silence.isLost(id))
		s.observeMachineAdmission(now, id)
	case s.silence.isLost(id):
		y.time = min(y.time, now.Add(yieldDelay))
	}
}

// PostponeYield says that fences are about to free power. Shared out before them, what is left would go to
// lower priorities, past services that need more of it.
func (s *admissionState) PostponeYield(now clock.Instant) {
	if s.yield.time != clock.Never {
		s.yield.time = now.Add(yieldDelay)
	}
}

func (s *Scheduler) expireYield(now clock.Instant) {
	if y := &s.yield; now >= y.time {
		changed := y.machines.SymmetricDifference(&s.silence.lost)
		y.machines, y.time, y.isNew = s.silence.lost.Clone(), clock.Never, true
		for id := range changed.EachSet() {
			s.observeMachineAdmission(now, region.MachineID(id))
		}
	}
}

func (s *Scheduler) observeMachineAdmission(now clock.Instant, machine region.MachineID) {
	s.extra.isOutdated = true
	s.requestUpdate(now, s.admitted != nil)
	for _, id := range s.plan.Machines[machine].Instances {
		s.observeAdmission(now, id)
	}
	for _, id := range s.state.ListHostedReplacements(machine) {
		s.observeReplacementAdmission(now, id)
	}
}

// placeAfterYield has the missing replacements tried at once under the first admitted set after a yield.
func (s *Scheduler) placeAfterYield(now clock.Instant) {
	y, r := &s.yield, &s.replacer
	y.isNew, y.isPlacing = false, (y.isNew || y.isPlacing) && s.admitted != nil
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
// dependents count as late, and the admitted set gives the power of those to lower priorities.
func (s *Scheduler) endYieldPlacement(now clock.Instant) bool {
	postponesWave := s.yield.isPlacing && len(s.replacer.commands.Creations) > 0
	s.yield.isPlacing = false
	if postponesWave {
		s.nextUpdateTime, s.yield.isNew = now, true // their dependents may need replacements too
	}
	return postponesWave
}
