package scheduler

import (
	"sort"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

// stage is how far an instance has used its reservation.
type stage uint8

const (
	stageUnconfirmed stage = iota // its run_watts are reserved, and may still be charged from before an outage
	stagePending                  // its run_watts are reserved
	stageStarting                 // its run_watts are charged, and it may need another attempt
	stageFinished
)

// isPending includes an instance on a silent machine: after a power cut the ledger still shows it
// running, and it will have to start again.
func (s stage) isPending() bool { return s <= stagePending }

func (c condition) getStage() stage {
	switch {
	case !c.isConfirmed:
		return stageUnconfirmed
	case c.phase == region.PhaseIdle:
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
	state         *ledger.State
	demands       []region.Milliwatts // by domain: the capacity at which every order of starts fits
	formerDraws   []region.Milliwatts // the result of SumFormerSteadyDraws
	maxStartWatts region.Milliwatts   // of any service
	// isSilent has the instances with an open grant on a machine that fell silent during this recovery. They
	// may still draw their run_watts, or may have to start again.
	isSilent      *bitset.BitSet
	recoveryIndex region.LedgerIndex // that isSilent rests on

	isUnfinished    *bitset.BitSet // by included instance
	unfinishedCount int
	reordering      *reordering         // nil while the sequence is in force
	survivorOrder   *reordering         // must also permit each start, in case an outage was a partition for the machines that have not returned
	restartOrder    *reordering         // must also permit each start, in case the silent machines have lost power
	trialMembers    []region.InstanceID // they count as started while holdMembers judges the rest of their group
	isOutdated      bool                // the reordering is
}

// tightDomain is a domain in which the order of starts decides what fits.
type tightDomain struct {
	spare        region.Milliwatts // what the steady draw of the whole sequence leaves
	maxSurge     region.Milliwatts
	units        []unit // in sequence order
	isUnfinished *bitset.BitSet
	blocks       []unitBlock
	late         lateReserve
	stopped      stopReserve
	guard        priorityGuard
	lastRefused  steadyRequest // since the last change of a stage; zero if there is none
}

// steadyRequest asks to draw steady permanently, beside stuck, the surge of starts that may never finish.
type steadyRequest struct {
	rank          uint
	steady, stuck region.Milliwatts
}

// unitBlock sums the reserved steady draw of blockSize consecutive units.
type unitBlock struct{ pending, unconfirmed, silent region.Milliwatts }

func (b *unitBlock) add(steady region.Milliwatts, pendingCount, unconfirmedCount int32) {
	b.pending += steady * region.Milliwatts(pendingCount)
	b.unconfirmed += steady * region.Milliwatts(unconfirmedCount)
}

// unit is the instances of one step within one tight domain.
type unit struct {
	rank                          uint
	steady, surge                 region.Milliwatts // of one instance; of one instance or group
	memberSurge                   region.Milliwatts // of one instance
	restartSurge                  region.Milliwatts // replaces surge once members of a group that ran at the rebuild have to start again
	addedCount                    int32             // the instances that did not run then
	pendingCount, unfinishedCount int32
	unconfirmedCount              int32 // of the pending ones
	silentCount                   int32 // of the unconfirmed ones
}

// getRemainingSurge leaves out the members that are ready, or one that hangs would keep the surge of its whole group reserved.
func (u *unit) getRemainingSurge() region.Milliwatts {
	surge := u.surge
	if u.pendingCount > u.addedCount {
		surge = u.restartSurge
	}
	return min(surge, u.memberSurge*region.Milliwatts(u.unfinishedCount))
}

// newReservations returns reservations in which every instance has stageUnconfirmed.
func newReservations(state *ledger.State, yielded yield) *reservations {
	empty := reservations{state: state, demands: state.Plan().ComputeDemands(), formerDraws: state.SumFormerSteadyDraws()}
	for _, id := range state.Plan().Order {
		empty.maxStartWatts = max(empty.maxStartWatts, state.Plan().Services[id].StartWatts)
	}
	return empty.rebuild(yielded, knownOrders{})
}

// rebuild returns new reservations for the present budgets and lost machines.
func (r *reservations) rebuild(yielded yield, known knownOrders) *reservations {
	rebuilt := *r
	if r.formerDraws != nil && r.isBinding() {
		rebuilt.formerDraws = r.state.SumFormerSteadyDraws()
	}
	rebuilt.sequence, rebuilt.isSilent = rebuilt.chooseSequence(yielded, known), &bitset.BitSet{}
	rebuilt.reordering, rebuilt.survivorOrder, rebuilt.restartOrder, rebuilt.isOutdated = nil, nil, nil, true
	if rebuilt.isBinding() {
		rebuilt.isUnfinished, rebuilt.unfinishedCount = rebuilt.included.Clone(), int(rebuilt.included.Count())
	}
	return &rebuilt
}

func (r *reservations) isBinding() bool { return r.sequence != nil }

func (r *reservations) isReordered() bool {
	return r.reordering != nil || r.survivorOrder != nil || r.restartOrder != nil
}

// isServingImpossible reports whether the budgets leave out over 1% of the instances.
func (r *reservations) isServingImpossible() bool {
	if !r.isBinding() || !r.isShort {
		return false
	}
	leftOutCount := 0
	for _, lost := range r.losses {
		leftOutCount += lost.instanceCount
	}
	return 100*leftOutCount > len(r.rounds)
}

// isSplit reports whether the budgets can never hold all members of a group starting at once.
func (r *reservations) isSplit(service region.ServiceID) bool {
	return r.isBinding() && r.splitGroups.Test(uint(service))
}

// IsLeftOut reports whether the budgets cannot hold an instance beside those that precede it, or it has startImpossible.
func (s *reservationState) IsLeftOut(id region.InstanceID) bool {
	return s.reservations.isBinding() && !s.reservations.included.Test(uint(id))
}

func (r *reservations) move(id region.InstanceID, from, to stage) {
	if !r.isBinding() || from == to {
		return
	}
	compiled := r.state.Plan()
	placement := compiled.Instances[id]
	pendingChange := countChange(from.isPending(), to.isPending())
	unconfirmedChange := countChange(from == stageUnconfirmed, to == stageUnconfirmed)
	unfinishedChange := countChange(from != stageFinished, to != stageFinished)
	if unfinishedChange != 0 && r.included.Test(uint(id)) {
		r.isUnfinished.SetTo(uint(id), unfinishedChange > 0)
		r.unfinishedCount += int(unfinishedChange)
	}
	for _, domainID := range compiled.GetDomainPath(placement.Machine) {
		domain := r.domains[domainID]
		if domain == nil {
			continue
		}
		domain.lastRefused = steadyRequest{}
		if !r.included.Test(uint(id)) {
			// It started under a higher budget.
			domain.spare += compiled.GetService(id).GetSteadyWatts() * region.Milliwatts(pendingChange)
			continue
		}
		index := domain.findUnit(r.getRank(id, placement.Service))
		owner := &domain.units[index]
		domain.guard.pending[compiled.GetService(id).EffectivePriority] += owner.steady * region.Milliwatts(pendingChange-unconfirmedChange)
		domain.guard.unconfirmedCount += unconfirmedChange
		owner.pendingCount += pendingChange
		owner.unconfirmedCount += unconfirmedChange
		domain.blocks[index/blockSize].add(owner.steady, pendingChange, unconfirmedChange)
		owner.unfinishedCount += unfinishedChange
		domain.isUnfinished.SetTo(uint(index), owner.unfinishedCount > 0)
	}
}

func (d *tightDomain) findUnit(rank uint) int {
	return sort.Search(len(d.units), func(i int) bool { return d.units[i].rank >= rank })
}

// computeRoom returns the surge that the unit of rank would have if it were the next to start.
func (d *tightDomain) computeRoom(rank uint) region.Milliwatts {
	room := d.spare
	for _, block := range d.blocks {
		room += block.pending
	}
	if index := d.findUnit(rank); index < len(d.units) && d.units[index].rank == rank {
		room -= d.units[index].steady * region.Milliwatts(d.units[index].pendingCount)
	}
	return room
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

// respectsReservations reports whether the steady draw of an instance leaves room for all that precedes it.
func (s *reservationState) respectsReservations(id region.InstanceID) bool {
	r := s.reservations
	if !r.isBinding() {
		return true
	}
	if !s.respectsPriorities(id) || r.survivorOrder != nil && !s.permitsReordered(r.survivorOrder, id) ||
		r.restartOrder != nil && !s.permitsReordered(r.restartOrder, id) {
		return false
	}
	if r.reordering != nil {
		return s.permitsReordered(r.reordering, id)
	}
	placement, steady := s.plan.Instances[id], s.plan.GetService(id).GetSteadyWatts()
	for _, domainID := range s.plan.GetDomainPath(placement.Machine) {
		domain := r.domains[domainID]
		if steady == 0 || domain == nil {
			continue
		}
		// A pass repeats a refused request for each leaf domain of the service.
		request := steadyRequest{r.getRank(id, placement.Service), steady, region.Milliwatts(s.shares.stuck[domainID])}
		if r.outlook != nil { // the sequence has done without the surge of lost machines
			request.stuck = max(0, request.stuck-r.outlook.strandedSurge[domainID])
		}
		if last := domain.lastRefused; last.steady > 0 && request.steady >= last.steady && request.rank >= last.rank && request.stuck >= last.stuck {
			return false
		}
		if !r.permits(domain, request) {
			domain.lastRefused = request
			return false
		}
	}
	return true
}

// permits walks the sequence from its end. The surge of a unit can use the spare power and the
// steady draw of what is pending after it, so the walk stops once that covers every surge. It must fit
// whether or not the silent instances among those still run. A unit on a confirmed machine that fits beside
// all unconfirmed instances stays so, since an outage may have been a partition for some machines.
//
// In a shortage the later units take all power that is not kept from them. A pending unit then relies
// neither on stuck starts, nor on the reservations of silent machines, nor on those that precede
// the request, whose instances would have to wait instead.
func (r *reservations) permits(d *tightDomain, request steadyRequest) bool {
	rank, steady := request.rank, request.steady
	var later unitBlock
	uncertain := request.stuck
	for end := uint(len(d.units)); end > 0; {
		if !r.isShort {
			uncertain = 0
		}
		index, found := d.isUnfinished.PreviousSet(end - 1)
		if !found || d.spare+later.pending-max(uncertain, later.unconfirmed)-steady >= d.maxSurge {
			break
		}
		// Dark machines keep thousands of later units unfinished.
		if first := index / blockSize * blockSize; first+blockSize <= end && d.units[first].rank >= rank {
			block := d.blocks[index/blockSize]
			later = unitBlock{later.pending + block.pending, later.unconfirmed + block.unconfirmed, later.silent + block.silent}
			uncertain, end = uncertain+block.unconfirmed, first
			continue
		}
		// A unit that no longer fits, such as a restart in a full domain, gains nothing from a refusal.
		earlier := &d.units[index]
		slack := d.spare + later.pending - earlier.getRemainingSurge()
		if earlier.rank < rank && slack >= 0 {
			confirmedSlack := slack - later.unconfirmed
			if slack-later.silent < steady || earlier.pendingCount > 0 && slack-uncertain < steady ||
				earlier.unfinishedCount > earlier.unconfirmedCount && confirmedSlack >= 0 && confirmedSlack < steady {
				return false
			}
		}
		later.add(earlier.steady, earlier.pendingCount, earlier.unconfirmedCount)
		later.silent += earlier.steady * region.Milliwatts(earlier.silentCount)
		if earlier.rank < rank {
			uncertain += earlier.steady * region.Milliwatts(earlier.pendingCount)
		} else {
			uncertain += earlier.steady * region.Milliwatts(earlier.unconfirmedCount)
		}
		end = index
	}
	return true
}
