package scheduler

import (
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// throttleDelay is the time per item between two tries of a whole list. It is about 100 times the
// cost of one try, so that work which cannot start takes about 1% of a core.
const throttleDelay = 20 * time.Microsecond

// throttle spaces the tries of a list by its length. A short list is tried in every pass.
type throttle struct {
	lastTime, nextTime clock.Instant
	missedPass         bool // a pass ran without the list, so its items may have become admissible
}

// takeTurn reports whether the present pass should try a list of itemCount items.
func (t *throttle) takeTurn(now clock.Instant, itemCount int) bool {
	t.nextTime = t.lastTime.Add(throttleDelay * time.Duration(itemCount))
	t.missedPass = now < t.nextTime
	if !t.missedPass {
		t.lastTime = now
	}
	return !t.missedPass
}

func (t *throttle) getDeadline() clock.Instant {
	if !t.missedPass {
		return clock.Never
	}
	return t.nextTime
}

const (
	// instanceWeight is the cost of restoring and trying a deferred instance, in tries of a cell.
	instanceWeight = 5
	// Each cell beyond cachedCellCount misses the CPU cache, and costs uncachedCellWeight more. A shortage defers tens of thousands.
	cachedCellCount, uncachedCellWeight = 2000, 4
)

// deferrals holds what a pass rejected without closing its domain.
type deferrals struct {
	throttle
	cells     []cellID
	instances []region.InstanceID
}

func (s *Scheduler) deferCell(member region.InstanceID) {
	if s.instances[member].failures > 0 {
		s.deferInstance(member)
		return
	}
	id := s.candidates.locations[member].cell
	s.candidates.disableCell(id)
	s.wave.deferrals.cells = append(s.wave.deferrals.cells, id)
}

func (s *Scheduler) deferInstance(id region.InstanceID) {
	s.removeCandidate(id)
	s.wave.deferrals.instances = append(s.wave.deferrals.instances, id)
}

func (s *Scheduler) restoreDeferrals(now clock.Instant) {
	deferred := &s.wave.deferrals
	isDue := deferred.takeTurn(now, len(deferred.cells)+uncachedCellWeight*max(0, len(deferred.cells)-cachedCellCount)+instanceWeight*len(deferred.instances))
	if !isDue {
		return
	}
	for _, id := range deferred.cells {
		s.candidates.enableCell(id)
		s.refreshEligibility(s.candidates.cells[id].service)
	}
	for _, id := range deferred.instances {
		s.refreshCandidate(id)
	}
	deferred.cells, deferred.instances = deferred.cells[:0], deferred.instances[:0]
	s.wave.shareExceptions.instances = nil
}
