package scheduler

import (
	"sort"

	"github.com/bits-and-blooms/bitset"

	"lumen/internal/ledger"
	"lumen/internal/region"
)

// stage is how far an instance has used its reservation.
type stage uint8

const (
	stagePending  stage = iota // its run_watts are reserved
	stageStarting              // its run_watts are charged, and it may need another attempt
	stageFinished
)

// getStage counts an instance on a silent machine as pending: after a power cut the ledger still
// shows it running, and it will have to start again.
func (c condition) getStage() stage {
	switch {
	case !c.isConfirmed || c.phase == region.PhaseIdle:
		return stagePending
	case c.phase == region.PhaseStarting:
		return stageStarting
	default:
		return stageFinished
	}
}

// reservations keeps steady draw from locking out later starts. As in the banker's algorithm, it
// holds one region-wide sequence in which the instances fit one after another, and permits a start
// out of sequence only if all earlier ones still fit.
type reservations struct {
	*sequence
	state   *ledger.State
	demands []region.Milliwatts // by domain: the capacity at which every order of starts fits
}

// tightDomain is a domain in which the order of starts decides what fits.
type tightDomain struct {
	spare        region.Milliwatts // what the steady draw of the whole sequence leaves
	maxSurge     region.Milliwatts
	units        []unit // in sequence order
	isUnfinished *bitset.BitSet
}

// unit is the instances of one service within one tight domain.
type unit struct {
	rank                          uint
	steady, surge                 region.Milliwatts // of one instance; of one instance or group
	pendingCount, unfinishedCount int32
}

// newReservations returns reservations in which every instance is pending.
func newReservations(state *ledger.State) *reservations {
	return (&reservations{state: state, demands: computeDemands(state.Plan())}).rebuild()
}

// rebuild returns new reservations for the present budgets.
func (r *reservations) rebuild() *reservations {
	rebuilt := *r
	rebuilt.sequence = findSequence(r.state, r.demands)
	return &rebuilt
}

func (r *reservations) isBinding() bool { return r.sequence != nil }

// isSplit reports whether the budgets can never hold all members of a group starting at once.
func (r *reservations) isSplit(service region.ServiceID) bool {
	return r.isBinding() && r.splitGroups.Test(uint(service))
}

// IsLeftOut reports whether the budgets cannot hold an instance beside those that precede it.
func (s *Scheduler) IsLeftOut(id region.InstanceID) bool {
	return s.reservations.isBinding() && !s.reservations.included.Test(uint(id))
}

func (r *reservations) move(id region.InstanceID, from, to stage) {
	if !r.isBinding() || from == to {
		return
	}
	compiled := r.state.Plan()
	placement := compiled.Instances[id]
	pendingChange := countChange(from == stagePending, to == stagePending)
	for _, domainID := range compiled.GetDomainPath(placement.Machine) {
		domain := r.domains[domainID]
		if domain == nil {
			continue
		}
		if !r.included.Test(uint(id)) {
			// It started under a higher budget.
			domain.spare += getSteadyWatts(compiled.GetService(id)) * region.Milliwatts(pendingChange)
			continue
		}
		rank := r.order.ranks[placement.Service]
		index := sort.Search(len(domain.units), func(i int) bool { return domain.units[i].rank >= rank })
		owner := &domain.units[index]
		owner.pendingCount += pendingChange
		owner.unfinishedCount += countChange(from != stageFinished, to != stageFinished)
		domain.isUnfinished.SetTo(uint(index), owner.unfinishedCount > 0)
	}
}

// countChange returns the change of a counter whose condition goes from before to after.
func countChange(before, after bool) int32 {
	switch {
	case before == after:
		return 0
	case after:
		return 1
	default:
		return -1
	}
}

// permits reports whether the steady draw of an instance leaves room for all that precedes it.
func (r *reservations) permits(id region.InstanceID) bool {
	if !r.isBinding() {
		return true
	}
	compiled := r.state.Plan()
	placement, steady := compiled.Instances[id], getSteadyWatts(compiled.GetService(id))
	for _, domainID := range compiled.GetDomainPath(placement.Machine) {
		domain := r.domains[domainID]
		if steady > 0 && domain != nil && !domain.permits(r.order.ranks[placement.Service], steady) {
			return false
		}
	}
	return true
}

// permits walks the sequence from its end. The surge of a unit can use the spare power and the
// steady draw of what is pending after it, so the walk stops once that covers every surge.
func (d *tightDomain) permits(rank uint, steady region.Milliwatts) bool {
	available := d.spare
	for end := uint(len(d.units)); end > 0 && available-steady < d.maxSurge; {
		index, found := d.isUnfinished.PreviousSet(end - 1)
		if !found {
			break
		}
		// A unit that no longer fits, such as a restart in a full domain, gains nothing from a refusal.
		earlier := &d.units[index]
		if slack := available - earlier.surge; earlier.rank < rank && slack >= 0 && slack < steady {
			return false
		}
		available += earlier.steady * region.Milliwatts(earlier.pendingCount)
		end = index
	}
	return true
}
